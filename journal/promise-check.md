# Independent promise check

Commit 7cb021b, checked by someone who wrote none of the server. No promise was violated.

## Setup

Six virtual machines with 8 cores each, a 2 ms round trip, and clocks within 13 ms: three servers with
one node of each of three shards, a spare, the load generator, and two recorders. Servers had TLS, a
password, a users file and `--maxmemory 3gb`. All checks kept their default tolerances.

```sh
slotkv-bench onsale --keys 100000 --rate 50000 --replica-write-share 0.02 --short-hold-share 0.3 ...
python3 -m checker record --run-id RUN --rate 1000 ...               # With --transfers in A and B.
python3 -m checker record --run-id RUN --rate 1000 --scan-only ...
```

| Run | On-sale operations | Recorded writes | Primary reads | Replica reads | Refused | Unknown | Violations |
|---|---|---|---|---|---|---|---|
| A, 250 s | 12,472,860 | 95,894 | 83,416 | 127,711 | 18,749 | 10,188 | 0 |
| B, 80 s | 3,993,476 | 29,391 | 25,393 | 38,758 | 10,452 | 2,208 | 0 |
| C, 55 s | 2,749,817 | 26,861 | 21,921 | 32,833 | 4,380 | 0 | 0 |
| D, 75 s | 3,750,182 | 35,363 | 28,563 | 43,473 | 6,234 | 552 | 0 |

Each ran once, one after the other on the same cluster.

**A** had these faults, while the generator ran 154 migrations and 154 imports (43 rolled back) and
the recorder 20 transfers. A reboot means that the marker files were deleted.

| Second | Fault of one machine, unless stated | Longest checkout stall, s |
|---|---|---|
| 12 | Its packets are delayed by 200 ms, then SIGKILL | 1.4 |
| 26 | Paused for 5 s | 0.6 |
| 36, 46, 56, 65 | Cut off both ways, outbound, inbound, and from one peer, for 5 s each | 1.0 |
| 78 | Reboot with a 70 s old disk, while a second machine is limited to 5 Mbit/s | 5.2 |
| 95 | Reboot with an empty disk, while a second machine is cut off | 3.8 |
| 110 | Restart with corrupt checkpoints | 0.14 |
| 120 | Clock an hour ahead, an hour behind, then correct | 0.09 |
| 135 | Disk limited to 20 operations/s and 1 MiB/s for 9 s | 3.1 |
| 152 | All lose 2%, duplicate 2% and reorder 5% of their packets | 0.2 |
| 163 | Its packets are delayed by 200 ms, then power loss | 1.8 |
| 185, 209 | Power loss of all for 3 s, the second time with slow disks | 6.7 |

**B** had 6 power losses, 5 kills, 2 pauses and a partition at random times, during 103 transfers of
300 slots under on-sale load. It was added because A's recorder started so few transfers: it waits
until its two shards run no migration at all, and the generator's were rarely all finished.

**C** had no machine fault. It ran 27 direct probes and then the import flood.

**D** ran a rolling SIGTERM restart during `import --follow`, then `replace-node`, `add-shard`, a
`rebalance` that was killed and repeated, and `backup` during `remove-shard`. Its history was checked
with `--unrecorded-moves`.

After A and D, an audit recounted every slot on every node, and compared the string value and
deadline of one key in eight across each shard's copies.

## Promises

All of these held.

| Promise | Evidence |
|---|---|
| P1: an acknowledged write survives the loss of one node and its disk | A, B: history, and 3.5 million audit reads by the generator |
| P2: transactions are atomic and isolated, and redirected as a whole | History. Probe with a migrating slot |
| P3, F1: no expired or unowned key is returned or counted, and none revives | History, 2.1 million checks of expired holds, audits |
| P4, F3: replicas read a growing prefix, refuse writes and keep the connection | History. C: 14,091 of 14,091 writes refused, no read refused, no reconnect |
| P5: an import is atomic | A, B: history and generator |
| P5, F2: imports stay within the budget, and serving is not refused | C: 793 MiB offered over 6,573 connections, 2,000 at once; peak 57 of 64 MiB; no operation failed; gauges 0 after 5.2 s |
| P6: primaries are linearizable | History, including pauses, partitions and clock steps |
| P7: writes survive a power loss of all machines | A, twice. The control under `--durability replicated` gave 13,085 `lost_write` violations |
| A refusal applies nothing and keeps the connection | History. C: 4,380 refusals, no connection error |
| One wrong clock does not move expiry | A, within 25 ms |
| A node rejoins by itself with an old, empty or corrupt disk | A: `cluster check`, audit |
| Two lost disks stop the shard with a reason; a sole survivor reads and answers `NOREPLICAS` | Probe without load, through `shard recover` and `replace-node` |
| A script is a transaction, `pcall` catches no redirect, replicas run only its reads | History: 56,389 script writes and 39,647 script reads on `READONLY` connections |
| A script rolls back on an error or a limit, also in `MULTI`; globals are read-only | Probes |
| `ASSERT`, `IMPORT APPLY` and `COMMIT` are idempotent; live keys win; a job without sources rolls back | Probes |
| Both ports need TLS; authentication, its timeout and argument limit; roles, also in scripts | Probes |
| No secret in logs or replies; files have mode 0600 and directories 0700 | Probes |
| `import --follow` has every acknowledged write, through target failovers | D: 75,468 increments and 200,000 values from a standalone Valkey |
| A backup has each slot once while slots move, and restores into another size | D: 3,700,446 keys into two shards; the count and the increments matched |
| Restarts and topology changes lose nothing; a killed `rebalance` finishes when repeated | D: history, audit |

## Observations

- replication.md said that a sole survivor acknowledges writes. It refuses them; the page is corrected.
- A slow disk on a primary stalled checkouts for up to 3.1 s, longer than a crash does.
- With failovers, the generator counted 158 accepted writes on nodes that it took for replicas. It
  cannot tell those from writes to a newly promoted primary. C, without failovers, had none.
- When two disks are lost, only the two damaged nodes name that cause. The survivor at first had no
  `unavailable_reason`; in a second trial it reported a missing quorum. `cluster check` shows all three.

## Not checked

- Torn blocks, a physical power loss, a full disk, and `OOM` at `maxmemory`.
- F1 to F3 at full size, the customer's node count, and the performance figures.
- `shard recreate`, `--reserve`, `--keep-together`, `CLUSTERSCAN` and `WATCH`.
- Import from a cluster, with `--scan`, from a failing source, or after an interrupted cut-over.
- Client certificates, a wrong cluster secret or peer certificate, `max-unauthenticated-clients`, and
  secrets in metrics.
- Third-party clients.
