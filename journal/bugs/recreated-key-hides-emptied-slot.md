# One recreated key hid an emptied slot

**Found by** a developer (a model), who reproduced a suspicion about `has_persistent_key`. An operator deleted the keys of a finished slot, and a client's `INCR` recreated
one. The resumed import exited 0 without the others.

**Cause.** A slot whose sample was full of keys without a TTL had no witness. [To let a growing source resume](witnesses-block-resumption.md), it passed if the source had
any of the target's keys without a TTL, and not only a sampled one.

**Fix.** Every populated slot stores a witness, and the source is asked only for the keys that match its hash. Without that query, a 15-bit hash would let 3,000
unrelated keys hide such a slot with a probability of 9%. Only removing the query would refuse a growing source again.

**Cost.** The origin of a large source grows by up to 51 KiB, as that of a small one did, so a shard keeps four or five of them resumable. If new keys have displaced a
slot's whole sample, and its witness was deleted on either side or never stored, resuming needs `--slots`.

**Open.** A recreated witness or sampled key still hides the slot. The state equals that after clients have changed that key and deleted the others, which must resume.
`test_recreated_key_of_the_sample_hides_no_emptied_slot` is expected to fail.

**Test.** `test_recreated_key_outside_the_sample_hides_no_emptied_slot`.
