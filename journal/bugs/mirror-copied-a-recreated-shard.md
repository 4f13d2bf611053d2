# A mirror deleted the last copy of a lost shard

**Found by** an independent tester (a model).

**Symptom.** After `shard recreate` without `--reserve`, a running mirror deleted the standby's keys of the lost slots. By reading, a promoted target also served the
source's reserved slots empty.

**Cause.** The mirror took the empty substitute for a new copy of those slots, and a position did not record reservations.

**Fix.** The directory stores two counters of the source's map that only `shard recreate` increases together. The mirror exits when they do, also after a restart.
`promote` treats reserved slots like refused keys.

**Cost.** The mirror needs a new `--dir` and `--replace` after `shard recreate`, and also if both a forced recovery and a shard removal happen while it is stopped.

**Tests.** `test_recreated_source_shard_leaves_its_keys_on_the_target` and `test_reserved_slots_are_not_promoted_as_empty_ones`.
