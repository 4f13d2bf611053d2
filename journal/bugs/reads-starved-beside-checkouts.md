# Reads starved, and replicas redirected them, beside cross-shard checkouts

**Found by** independent testers (models), on real processes and without a fault, except for the dead proxy.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Replicas redirected 54 to 100% of the read-only transactions on a hot counter | Such a read needs an instant without a lock, and a replica could not keep prepares out | The replica asks its primary for a drain, and runs the read between two log entries | `ReplicaAnswersEveryReadBesideHotCheckouts`, `LaggingReplicaAnswersWithoutDelayingTheCheckouts` |
| After a proxy's death, replicas redirected `GET` | They waited 100 ms for a lock that lasts 250 ms | They wait as long as a primary | `ReplicaOutwaitsTheLocksOfADeadProxy` |
| `SCAN` through a proxy got `LOCKED` | The proxy wraps it in `MULTI`, which needed its slots unlocked | A listing that is alone in a transaction is a plain listing. Others drain their slots. Keys outside `MATCH` do not count | `ListingsAndLargeReadsFinishBesideCheckouts` |
| `MGET` of 10,000 keys got `LOCKED` | It claimed one key for each commit | It drains all of its keys | The same |

**Rejected:** letting every read ignore the prepares that follow its arrival. `models/lock_waits.pml -DBUG_IGNORES_LATER_PREPARES`
shows a read that sees a write but not the acknowledged transaction before it. Also rejected: ending a drain on the replica's word,
with which a lagging replica would stall the checkouts.

**Cost.** A drain delays the later prepares of its keys by about one transaction. `ContinuousReadsStarveNoCheckout` bounds that.
Replicas send a new peer message from format version 5 on, and redirect as before until then.
