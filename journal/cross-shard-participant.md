# Cross-shard transactions on nodes

[The protocol](../docs/internals/cross-shard-protocol.md) is last-agent commit. All figures are single runs of 3-4 s with 12 shards, three
simulated hosts, two proxies and data on tmpfs, on a machine that was loaded by other work.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How parts travel | One `TXN` request on the client's circuit. Routing, users, watches and logged replies then apply unchanged | New link frames repeat all four. `MULTI` before each part adds a reply per command |
| Commands or values | Both: a part runs where its keys are, and only connected keys are exported | Exports alone would copy a whole seat map for each checkout |
| Result of an export | The whole new value. Every writable export can then share its lock, and the decider needs only the latest outcome | Effects would have to be replayed from the base for each transaction, or cached |
| Where the decider keeps copies | In their own slots, which count as stable until a rollback | A second keyspace in every handler |
| Abort after a failed vote | The proxy releases the prepares | Through the decider: one more commit, and impossible while it is down |
| Acknowledgements | In votes, with a probe each second | A message for each outcome |
| Replicated state | One effect kind and a table | Control records: a tree and a change notification for each |
| Replica reads | They wait for write locks | The old value shows a later local write without an earlier transaction |
| Expiry under a read lock | Every use waits | Protecting only write locks lets a decider with a late clock sell a hold that a client saw expire |
| Error after a lock timeout | `LOCKED` | go-redis resends a whole pipeline after `TRYAGAIN` |

## Cost

| Measure | Before | After |
|---|---|---|
| Single-shard on-sale, server CPU µs per operation, four alternating runs | 10.8 (9.5-11.0) | 10.7 (10.4-11.2) |

| One checkout at 25,000/s, less its holds | Servers, µs | Proxies, µs |
|---|---|---|
| One shard | 30 | 8 |
| Three shards | 71 | 18 |

With one counter in every checkout, nine server cores kept up with 50,000 checkouts/s and 190,000 holds/s, but with a median
of 248 ms, so that rate is at the limit. Six cores reached 44,000. With two counters, nine cores reached 36,000.
No function of the protocol takes over 5% of the profile. The largest are the lock table's insertion and removal.

## A wrong guess: listings

At first `SCAN` and `RANDOMKEY` in a transaction waited for all prepares, as `DBSIZE` does. With one of them in 5% of the checkouts,
deciders waited for each other's prepares until the timeout, and the on-sale fell from 150,000 to 61,000 operations/s with a p99 of 45 s.
They now wait only for the keys that their result depends on, under the usual rule for deadlocks: 150,000/s and 18 ms.

Such a command still fixes the decider, so that its checkout locks the hot counters exclusively. With two hot counters and 250 of
those checkouts per second, the on-sale collapsed to 63,000 operations/s, until [listings shared them](cross-shard-liveness.md).

## The early vote

Only its upper bound was built: [the patch](../experiments/early-vote.patch) releases votes at once and omits the fences.

| Hot keys, at 150,000 operations/s | Last agent: p50, p99 ms | Early vote: p50, p99 ms |
|---|---|---|
| 0 | 7.4, 16.1 | 7.9, 16.0 |
| 1 | 8.6, 22.0 (another run: 7.9, 17.2) | 7.3, 15.9 |
| 2, without listings | 8.1, 17.2 | 7.4, 15.5 |
| Single-shard checkouts | 3.3, 7.6 | |

It gains at most about 1 ms at the median and stays at twice the single-shard latency. The likely reason is that the decision waits
for the next tick however early the vote arrives. A safe version would also make each failover wait for other shards, so it does
not ship. Failovers were not compared. On tmpfs a commit is cheap, so slow disks would favour it more.

## Details as of 0.4.0: locks

Every member holds the lock table.

| Request | Waits for |
|---|---|
| A write | Every lock of its keys |
| A transaction, a script or a read of several keys | The write locks of its keys, also of watched ones |
| A read of one key | The write locks that preceded it |
| Any use of a key or field whose deadline has passed | Every lock of that key. Nothing reclaims it meanwhile |
| `DBSIZE`, `KEYS`, `FLUSHALL`, `IMPORT COMMIT`, a migration's freeze, `SORT` with patterns | All locks of its slots. It keeps new prepares out, unless a lock is overdue |
| `SCAN`; `RANDOMKEY` | The write locks in the slots that it covers; those of the key that it draws |
| `CLUSTERSCAN`, and other keyspace-wide reads on a replica | The prepares that preceded it, and those with an expired key |
| The retirement of a shard | Its outboxes |

Waiters run in the order of their arrival, and keep new holders out. One that goes on to wait for another key also keeps younger
transactions from the keys that it has waited for. A request that has waited for `--unavailable-timeout-ms` gets
`LOCKED` and has changed nothing. A replica redirects a read to its primary after `--slot-move-timeout-ms`.

A part that holds locks waits only for younger transactions, also when it needs all locks of a slot. Otherwise it is refused, and the proxy retries it with its original age.

The decider's clock must lie in the interval of every vote. It waits if it is early, and refuses the vote if it is late.

## Details as of 0.4.0: limits

| Of one shard | Limit | Beyond it |
|---|---|---|
| Exported values of a transaction | 1 MiB | The proxy makes that shard the decider, or answers with the limit |
| Keys and changes of a prepare; values that return to it; all votes of a decision | 16 MiB each | An error that names the limit |
| All prepares; all outboxes | 64 MiB each | New parts wait |
| Prepares of one decider, while the oldest has timed out | 1,024 | New prepares of that decider wait |

A prepare reserves the memory of its effects, so the resolution cannot fail with `OOM`. For exported keys, the vote states the participant's free
memory, and the decider answers `OOM` if they and its unapplied outcomes need more. Several deciders can each use that memory at the same time.
