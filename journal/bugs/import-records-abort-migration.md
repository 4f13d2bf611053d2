# The records of many imports made a migration abort each primary

**Found by** an independent tester (a model). After 5,000 imports with different scattered slot sets, a migration aborted one primary
after another, also after restarts. Fewer imports took 7 KB each, and stopped a slot's writes for seconds in a handoff.

**Cause.** Each slot set named its own page of ID hashes, and the limit counted only the hashes. The handoff put all overlapping pages
into one control record, whose limit is 64 MiB.

**Fix.** Beyond a limit on the slot sets, a hash is stored without its slots. Before it freezes slots, a primary compacts in the
same way what handoffs or earlier releases have left. A handoff whose hashes alone exceed 32 MiB fails and names
`IMPORT FORGET`. An open job's slot set is charged to the budget.

The first version stored such a hash for the shard's own slots. Another tester showed that this set changes with each handoff, so
7,829 imports became a million hashes, and that `already committed` was then a wrong answer. Now there is one set without duplicates,
it has its own error, and short slot sets have a limit that allows one for each slot.

**Cost.** Beyond the limit, an ID can be refused for slots that its job did not have. It is never accepted for one that it had.

**Tests.** `ScatteredImportTest` in `tests/unit/transfer/import_retry_test.cpp`.
