# A proxy's `FLUSHALL`, `KEYS` and `DBSIZE` split cross-shard transactions

**Found by** a developer (a model) who checked the documented limits of 0.4.0. 78 of 100 flushes left half of a concurrent `MSET`. Beside `RENAME`s of the
only key, 850 of 1,193 `KEYS` returned none or two.

**Cause.** Each shard waited for its own prepares and then ran the command, at its own time. A transaction could be prepared on a shard that had run it, and
be decided on one that had not, or the reverse.

**Fix.** [Fences](../../docs/internals/cross-shard-protocol.md#fences): all primaries refuse new prepares, the command runs once none is left, and the proxy then
validates that no transaction has passed. The mirror retries a refused prepare.

**A gap in that fix.** An independent tester (a model) found 13 halves of an `MSET` in about 160 flushes beside migrations. A slot that moved was flushed in a later round, and
meanwhile an `MSET` on one shard wrote it and an already flushed slot. A flush's fence now also delays transactions, scripts and multi-key commands on one shard, for up to its
lease (`FlushLeavesNoPartOfATransactionOnASlotThatMoves`). Flushing the new owner again would delete later writes, and `UNKNOWN` for each second round would be frequent while slots move.

| Option | Why not |
|---|---|
| A listing inside `MULTI` | It is atomic, but covers only the decider. A participant cannot lock unnamed keys |
| Prepares that lock all slots | They stop requests on one shard too, cost two commits on every shard, and last while their decider is down. The effects of a flush would have to fit in a prepare |
| The pause of a backup's cut | It needs an admin, and stops all writes |
| Validation without fences | Some transaction is always in flight during an on-sale |
| A snapshot without any pause, by markers in votes and outcomes | Not built. It changes both messages, and a node would have to run `KEYS` in the middle of a decision |

**Tests.** `FencedOperationTest`, `FencesOfManyShardsTest` (120 shards) and `tests/integration/test_proxy_fences.py`, which includes a shard of 0.4.0.

**Cost.** Four round trips instead of one, and a pause of cross-shard writes. In the simulator, where a checkout takes 10 ms:

| Load | Without fences | With |
|---|---|---|
| 4 shards, 8 connections on 5 proxies repeat `DBSIZE`: checkouts/s (1,573 without `DBSIZE`) | 1,005 | 1,496 |
| The same: slowest checkout (43 ms without `DBSIZE`) | 56 ms | 47 ms |
| The same: `DBSIZE`/s | 464 | 24 |
| 120 shards, one `DBSIZE`, `FLUSHALL` and `KEYS`: slowest checkout | 32 ms | 74 ms |

On real processes with 12 shards and 8 writers, back-to-back `DBSIZE`s ran 12 times per second. In three alternating runs, the writers reached 1,970 to 2,213 `MSET`s/s
beside them and 2,013 to 2,672 alone. Their p99 rose from 5.0-7.5 ms to 10.2-10.9 ms.

The pause lasts until the slowest shard has answered, so a long `KEYS` extends it, also on replicas. A shard that fails after the probe pauses the others for
50 ms, or for 1 s during a flush. 120 shards were not run on real processes.

**Limits.** Separate writes on different shards are still not ordered with these commands. A flush that loses a fence cannot be undone, so it answers `UNKNOWN`.
Repeating it in the proxy would delete keys that were written after their shard's first flush. Beside a node of 0.4.0, the commands run as before.
