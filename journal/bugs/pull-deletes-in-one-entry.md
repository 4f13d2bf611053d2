# A commit that pulled slots put all of its deletions into one log entry

**Found by** an independent tester (a model), as a lead.

**Cause.** With `REPLACE`, the [expired staged keys](expired-import-replaces-live-key.md) that have the name of a live key are deleted
first. A large job did that in steps only if its shard owned all slots. With a pull, only the import budget bounded the entry.

**Fix.** After the source's decision, the target takes the same steps against the pulled keys, and then activates the slots.

**Cost.** For a job of over 128 MiB, the pulled slots wait for one more entry for each 16 MiB of such key names beyond that.

**Test.** `ImportTest.PullDeletesExpiredReplacementsInSeveralEntries`.
