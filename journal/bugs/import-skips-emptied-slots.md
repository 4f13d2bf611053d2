# An import skipped empty slots as finished

**Found by** two independent testers (models). A restore after `shard recreate` exited 0 with 750 of 1,000 keys. So did an import
after a rehearsal, `FLUSHALL` and one client write, with 16,084 of 16,384.

**Cause.** The CLI inferred finished slots from the shards' job histories. A history outlives the keys that it describes and stays
behind when a slot moves. The only correction was a guess: no slot counted as finished once all of them were empty.

**Fix.** `IMPORT COMMIT ... ORIGIN` stores the fact with the slot, so that it moves with it, and ends with `FLUSHALL` or the shard. A
run reads the origins again before it exits 0. Deleting keys one by one leaves the origin, and the target cannot tell an operator's
cleanup from clients that release holds. So key counts can only make a run refuse: if most of the populated slots are empty, it asks for
`--restart`. Runs that preceded format version 3 still count by their jobs, and are refused where those are inconclusive.

**Cost.** A control record of format version 3, of at most 256 KiB for each shard. After deleting a rehearsal's keys without
`FLUSHALL`, the operator needs `--restart`.

**Tests.** The first four of `tests/integration/test_import_finished_slots.py`, `tests/faults/test_import_upgrade.py` and
`ImportOriginsTest`.
