# A reader or a copy of a standby got part of a transaction

**Found by** an independent tester (a model).

**Symptom.** Without a fault, 2 of 12 backups of a standby and 5 of 12 promoted mirrors of it had part of a transaction that spans slots. Its readers saw such parts too.

**Cause.** A mirror applied a position to each shard on its own, and a read or a copy could fall between them.

**Fix.** The mirror coordinates each position as one cross-shard transaction, with the requests of a proxy. Readers then meet its locks, and the cut of a copy already keeps such
transactions whole. The mirror clears the expiry dependency of each vote: its commands replace whole values, and any key that expired during the prepare would otherwise abort the position.
It stores a shard's position only after that shard has applied its part.

A position of over 8 MiB for one shard, or with a refused key, cannot be one transaction. The mirror then sets the cluster setting `mirror-incomplete` around its pieces. Reads
are refused meanwhile, and a cut is valid only if all shards have the same change of that setting and it is unset. A setting, unlike a record, reaches the shards that are added meanwhile.

| Not built | Reason |
|---|---|
| The setting alone, for every position | A busy standby would refuse most reads, and a killed mirror would usually leave it unreadable |
| One transaction for each of the source's | A position has the latest value of each key, so transactions that share a key merge |
| Refuse all reads and copies of a standby | It removes a documented use |

**Cost.** An unavailable shard of the standby stops the positions of all, and can [lock the keys of one](standby-keys-locked-beside-a-dead-decider.md). A killed mirror's locks delay readers for 1 s. A standby is unreadable during its first copy, while
all keys are sent again, and while a key is refused. Every request tests one more setting. At 150,000 operations/s, the lag p99 went from 84-86 ms to 89-91 ms, and only the first copy was applied in pieces (`benchmarks.measure_mirror`, two alternating runs each, on a shared machine).

**Open.** The readers of a Redis cluster can still see such a part, and no fix exists while the target keeps serving reads. A node has one version of each key, and answers
without asking another. Of two nodes, one applies its part first. If both answer between the two changes, a client can read the new key and then the old one. So one of them must
withhold its replies until the other has applied its part, which takes an unbounded time, and only the mirror can tell it when. The means to do that are:

| Means | Result |
|---|---|
| `CLIENT PAUSE ALL` in the mirror's transaction | It also holds `CLIENT UNPAUSE`, as tried on Redis 8.8 and Valkey 9.1. A finite pause ends before a slow node, and an infinite one never ends |
| A script that waits | It cannot receive a signal, and cannot be killed after its write |
| Take the read permissions from all users, or the slots from the node, for each position | Reads fail for much of each 20 ms step, also on each replica. A killed mirror leaves the target unreadable |

The last one works, but removes the documented reads instead of correcting them, so it was not built.
`test_redis_cluster_shows_no_half_of_a_transaction` is the expected failure.

**Tests.** `test_mirror_transactions.py` and `test_standby_shows_no_half_of_a_transaction_across_its_shards`. Two tests had waited for half of a position, and now wait for the
timeout of the paused shard: `test_promotion_completes_the_position_of_a_killed_mirror` and `test_restarted_mirror_reports_no_unapplied_position`.
The first thereby stopped covering a partly applied position, which `test_promotion_of_a_partial_position` covers now.
