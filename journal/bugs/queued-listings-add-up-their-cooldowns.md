# Queued `KEYS` add up their cooldowns

**Found by** an independent tester (a model) who tried to break the [fences](proxy-flush-splits-transactions.md). 25 connections sent one `KEYS` each, on 1.5 million keys and beside
cross-shard `MSET`s. The last took 26 s instead of 1.9 s, and so did another client's `SCAN COUNT 20000`. No release had this bug.

**Cause.** A proxy runs one listing with large replies at a time. Each `KEYS` waited for the shards' cooldown during its turn, and then caused the next cooldown.
One that took over 50 ms also outlasted its first lease, so it could run twice and wait twice.

**Fix.** A `KEYS` leaves the queue for the cooldown, so all that wait share one. Fences without an interval would starve transactions, so the next
attempt follows after the duration of the last. A proxy also remembers the lease that its recent listings have needed.

**Tests.** `FencedOperationTest.QueuedListingsShareACooldown` took 10.2 s for 40 listings and the `SCAN`. The listings now take 2.5 s. In two runs of the tester's case, the last `KEYS` took
2.6 and 3.8 s, and the `SCAN` under 0.1 s.

**Cost.** While a proxy has a queue of `KEYS`, they pause cross-shard transactions for up to half of the time instead of 5%, and the pauses of several proxies add up, [within a bound](listings-of-many-proxies-starve-writes.md).
With 200 connections that repeat `KEYS` on two proxies, one run had 67 listings/s and 1,393 checkouts/s, against 249 and 1,183 without fences.
After a slow listing, a shard or proxy that fails during the next one pauses transactions for the remembered lease, up to 2 s instead of 50 ms.
