# An import's commit beside an expiry backlog blocked the primary

**Found by** an independent tester (a model). With `expired` events on, 2 million expired keys in a slot and as many imported ones, the commit
blocked every request for about 1 s.

**Cause.** `find_publication_expiries` looked up each due or each staged key in both tables within one iteration,
and [runs twice per commit](expiry-backlog-delays-import.md). With any common key, the merge then visited every expired key again.

**Fix.** The merge that is prepared in the background already has a table of the keys that both sides have. Both searches now visit that table if it is smaller than the backlog.

**Cost.** None.

**Open.** The search is still long if millions of keys are on both sides. A cursor over those, with a recheck of the keys that have expired since, is the fix left to try.

**Tests.** `PreparedCommitDoesNotSearchTheBacklog` compares the CPU time of the commit with that of the preparation. It replaces an expected failure that counted
iterations, which only a search with a cursor could have passed.

The expected failure `PreparedCommitDoesNotSearchTheExistingKeys` adds 300,000 keys that are live on both sides. The commit then takes 0.22 of the preparation's CPU time, where 0.05 is allowed.
