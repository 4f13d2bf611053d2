# A proxy that missed a whole term reordered its messages

**Found by** an independent tester (a model). While the proxy was paused for 150 ms, the shard failed over, a connection published `held` and then `sold`
in a transaction, and the shard failed over again. The subscriber got `sold` first.

**Cause.** The proxy [awaits the feed of a former primary](messages-reordered-by-failover.md), but no map had shown it the primary of that term.

**Fix.** An entry of such a term awaits the feeds of all members of its shard, with the same limits of 1 s and 8 MiB.

**Cost.** Any silent member delays those entries, and the shard's messages behind them, for 1 s.

**Open.** A second tester (a model) showed that the timeout still reorders messages: with over about 450 pairs, because the feeds wait for each other, or with a few
beside a silent member. No further fix was attempted. One could keep waiting while another feed has already queued an earlier unlogged message.

**Tests.** `MissedTermTest`, of which `SeveralEntriesKeepTheirOrderBesideASilentMember` is expected to fail.
