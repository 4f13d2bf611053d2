# A feed that opens late breaks the order of messages

**Found by** an independent tester (a model), in a recorded history with a reboot and a partition of 0.4 s.

**Symptom.** One connection of a proxy publishes 1 on shard A, any message on C, and 2 on B. A subscriber whose `SUBSCRIBE` is not yet confirmed, and whose node cannot reach
C and then A for a moment, receives 2 and then 1. It repeated in 3 of 3 runs, and in none without the delay of C.

**Cause,** from the code. The order is only transitive: B's entry names C, and C's names A. The new feed of C starts at its barrier, behind that entry, so
`FeedConsumer::awaits_predecessor` counts C as delivered, and nothing waits for A.

The same happened with two shards, if B's feed started between the entry that names A and a later message on B. And a consumer that had given up
C after 10 s never learned that A precedes.

**Fix.** A consumer first opens its feeds, without subscriptions, and asks for barriers once each has a cursor or has been silent for 1 s. So all that a
skipped entry names precedes every barrier. A feed that opens later reads its whole history, or closes the subscriptions that have started elsewhere.
For shards that are given up, an entry repeats the positions of the connection's last eight shards.

| Rejected | Why |
|---|---|
| Only the repeated positions | They passed the tester's case, but not that of two shards |
| All positions in each entry | About 1.5 KB for each message and consumer at 120 shards |
| Dropping the messages before the confirmation | `PUBLISH` has counted the subscriber |
| Holding messages until a second barrier | A held message can precede that barrier, which is a deadlock |

**Cost.** One more round trip for the first subscription of a process. While one shard is late, another that fails then has no barrier yet, and can close the
subscriber. An order entry has up to eight more positions. A consumer that gives up eight shards in a row [closes its subscribers](chain-of-silent-shards.md).

A closed subscriber now gets the messages of the same iteration first. The changed timing had shown that it lost them.

**Tests.** `ThreeShardMessageOrderTest`.
