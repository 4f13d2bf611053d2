# Checkouts on varying counters, or beside reads of them, collapsed

**Found by** an independent tester (a model). Each checkout incremented three of several popular counters.

**Cause.** Each preferred the shard of its own hottest counter, and only transactions with one decider share a lock. A cross-shard read drained
those locks, failed its validation twice, and then took read locks.

**Fix.** `CounterDeciders` gives a common decider to the counters whose transactions prefer several shards and often conflict. A request that
conflicts adopts it, and so does a transaction on one shard. A read of counters that its proxy has written in the last 20 ms joins their decider,
and shares the lock.

| Option | Result |
|---|---|
| One fixed shard for all transactions with two hot counters | Not built: it limits unrelated events to one shard's rate, and its outage would stop them all |
| The hottest counter of each connected set decides | Not built: proxies disagree whenever two rates are near the threshold |
| The common decider for new requests only | About 80 checkouts/s for 1.2 s, until the earlier ones had ended, and then 6,000 |
| **With the adoption by earlier and one-shard transactions** | 0.4 s, and then about 8,000 |

The figures are from the simulator: six shards, two proxies and 96 clients that wait for their replies. Without the fix, they reach 130. Three fixed
counters reach 8,000 to 9,000 there, and one hash tag 16,000 to 27,000, so the target of half is not met: those clients wait for two commits instead of
one. Four readers had slowed the checkouts by only 12% there, but finished few reads. Overload and real processes were not measured.

**Cost.** One shard decides all transactions of such a set, and locks even their hottest counter. A read that joins takes two commits, and a forced
recovery can list it as a broken transaction. A proxy takes 230 KiB more.

**A user who may not write** took read locks at first, because that user could not release a shared lock. The primary now remembers that the vote of such a prepare
was read-only. Beside 16 such readers, 8,600 checkouts/s fell to 3,400, and now fall to 7,600 (`UserWhoMayNotWriteSharesTheLocksOfCheckouts`).
After a failover the release is refused, and the lock lasts until its timeout.

**Open.** A proxy without checkouts does not know their decider, so its reads take read locks: 7,300 checkouts/s fall to 4,400
(`ProxyWithoutCheckoutsSharesTheirLocks`). In `experiments/remote-counter-deciders.patch`, a failed validation names the decider, which later reads of
the same keys then join. If they do so for 20, 100 or 1,000 ms, 4,500, 5,800 or 6,400 checkouts/s remain. It is unfinished: by the code, it also copies the read's
other keys to the decider, so large ones could get `CROSSSLOT`. The node would have to name each small counter.

**Tests.** `CheckoutsOnUnequallyPopularCountersShareTheirLocks`, which was an expected failure, `CheckoutsOnVaryingCountersKeepTheirRate` and
`CrossShardReadsShareTheLocksOfCheckouts`.
