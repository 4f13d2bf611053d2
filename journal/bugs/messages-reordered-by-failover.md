# A proxy reordered the messages from before a failover

**Found by** an independent tester (a model). A connection publishes `held`, and then `sold` in a transaction. The shard fails over while the proxy is
paused for 150 ms. The subscriber got `sold` first.

**Cause.** The proxy ordered an entry only against the feed of the present primary, but the unlogged `held` was in that of the former one.

**Fix.** The proxy remembers the primaries of the last four terms. An entry of an ended term is delivered from the feed of its writer, and other copies
wait until that feed has no earlier unlogged message, has closed, or is 1 s or 8 MiB behind.

**Cost.** If a primary is paused with a message in flight, its shard's messages wait for 1 s instead of only for the election.

**Open.** Beyond those limits the order can still be wrong. Closing the subscribers then, as for a present primary, was rejected without an attempt. A paused
primary that resumes also publishes at its old position, and a batch does not say in which term it was published. So an ordinary pause would close subscribers
that have missed nothing.

**Tests.** `FormerPrimaryFeedTest`, of which `DeliversNoOvertakenMessageAfterItsTimeout` is expected to fail.
