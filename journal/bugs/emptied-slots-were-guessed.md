# A resumed import guessed whether finished slots had been emptied

**Found by** an independent tester (a model). A resumed import of a server exited 0 without the keys of finished slots if under a quarter of them had
been emptied, or if the source had renewed its TTLs and clients had written other keys. It also refused when holds had merely expired in a quarter of the slots.

**Cause.** The CLI inferred what the earlier run had published from the source's present keys, one digest and one deadline. Those are equal in these pairs:

| Must resume | Must fail |
|---|---|
| The target's hold expired, and the source has renewed it | The hold was deleted early, and the source has renewed it |
| The target has the old hold, and the source a new one | The target has a client's key, and the source has renewed the deleted hold |

So no threshold can be right. The difference is a fact about each slot at the time of the earlier run.

**Fix.** That run stores a hash and the deadline of each slot's longest-lived key, its witness. Only a deletion removes it early, and deleting all
imported keys removes it. One slot that lacks both its unexpired witness and the source's keys fails the run. Both quarter rules and the digest are gone.

**Indistinguishable.** An operator's `DEL` and a client's are the same request. A run must resume after a client has released one hold of a slot, so it
also resumes after an operator has deleted only some keys of each slot. It must fail after an operator has emptied a slot, so it also fails after a client
has done so, and names the `--slots` with which it continues. A client's key with a name of the source counts as imported.

**Rejected.** Requiring a key of the source in each slot, without witnesses: ordinary turnover of holds then blocks resumption. A value for each job
with only its slots: each job would need its own origin, with a name of up to 8 KiB. Exact deadlines and 64-bit hashes need 256 KiB.

**Cost.** Witnesses add up to 51 KiB to an origin, so a shard keeps four or five such runs certain instead of sixteen or more. An older one needs `--slots` or
`--restart` to resume. Slots with about 20 persistent keys stored none [at first](recreated-key-hides-emptied-slot.md). With over 4,096 witnesses, each other key of an emptied slot hides that slot
with probability 2^-15, and deadlines are rounded down by up to 4% of the TTL. A run without witnesses, as before format version 3, does not resume
without `--slots` once the source has replaced all sampled keys of one slot.

**Tests.** `test_renewed_deadlines_hide_no_emptied_slots`, the next two, and `SlotWitnessesTest`.

**Review** by a developer (a model) who did not write the change. `test_renewed_deadlines_hide_no_emptied_slots` keeps its four cases and its assertion, loses
its xfail mark and gains four cases: it is stricter. The argument on partial deletion holds. Such a deletion can be detected, but an operator's and a client's
leave equal states on both sides, so a rule that refuses one refuses the other. Exit status 0 of a resumed run thus means that each slot was published whole, and has not been emptied.
