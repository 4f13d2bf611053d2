# Unrelated imports were refused

**Found by** an independent tester (a model). Of 24 concurrent plain imports, some failed with "another run has finished slots".

**Cause.** Beyond 256 KiB, origins become uncertain and lose their values, which said whether their runs were exclusive.

**Fix.** An alias in the origin's name says that instead.

**Test.** `test_uncertain_origin_conflicts_only_if_its_run_was_exclusive`.

**Kept as a cost.** The first import into a cluster of format version 2 that has removed a shard needs `--restart` for slots with keys. The removed
shard's jobs are gone, and 0.2.0 has no command that lists fingerprints. So the CLI cannot tell that state from a finished import, whose repetition would
revive keys. For a first import, `--restart` changes nothing else.
