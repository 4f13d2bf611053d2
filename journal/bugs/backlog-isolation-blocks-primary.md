# An import's commit beside an expiry backlog blocks the primary (open)

**Found by** an independent tester (a model). With `expired` events on, 2 million expired keys in a slot and as many imported ones, the commit
blocked every request for about 1 s.

**Probable cause** (not profiled). `find_publication_expiries` looks up each due or each staged key in both tables within one iteration,
and [runs twice per commit](expiry-backlog-delays-import.md).

**Fix left to try.** None was attempted. Search with a cursor, `prepared_keys_per_iteration` keys at a time, and recheck at the publication only
the keys that were written or have expired since. Reusing the first search's result would only halve the pause.

**Test.** `ImportBesideExpiryTest.CommitSpreadsTheSearchOfTheBacklogOverIterations` is expected to fail. No counter of lookups exists, so it shows
that the search adds no iteration to a commit.
