# A repeated import overwrote later writes

**Found by** independent testers (models). The same command revived a deleted hold and reset a counter, with exit status 0, after
one of three events: a source replica failed, `--restart` ran for another slot, or the target removed a shard.

**Cause.** A source cluster was identified by its highest node ID in `CLUSTER SLOTS`, which omits failed replicas. One generation
number covered all slots. A removed shard took its job history with it.

**Fix.** The [origins](import-skips-emptied-slots.md) of each slot decide. An origin has up to 64 node IDs of `CLUSTER NODES`, of
which one suffices. The same mistake had three more forms. A restarted or promoted standalone server is now refused as uncertain,
by its address or replication ID. A copy of an RDB file is recognized by its checksum. Of two concurrent runs, the shard refuses the
later commit by the origin's sequence number.

**Cost.** A new source at the address of an earlier one needs `--restart`.

**Tests.** From `test_restart_of_one_slot_leaves_the_others_finished` on, in `tests/integration/test_import_finished_slots.py`. Two
variants of `test_keys_of_an_unrecognized_earlier_run_fail_the_import` relied on a lost history. They now check that the run is
recognized and refused as stale, and then make their old checks with `--restart`.
