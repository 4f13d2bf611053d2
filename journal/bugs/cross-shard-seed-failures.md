# Two failing seeds with cross-shard transactions (open)

**Found by** the simulator: 2 of the 1,200 seeds from 950,002,000 fail on 77563eb3 with `--with cross-shard,proxy`. Neither has a scripted test yet.

| Seed | Violation | Observed | Probable cause, not confirmed |
|---|---|---|---|
| 950,002,986 | A transaction with the reply `UNKNOWN` was applied in part | Its decider's primary lost its disk, and `shard recover` followed. The plan selected a migration target's later copy of the decider's slots. The participant dropped one part, and listed it as [broken](../../docs/operating/disaster-recovery.md#broken-transactions) | That copy held the uncommitted decision's write, while the outcome was lost with the log. The checker does not exempt listed transactions |
| 950,002,889 | A subscriber was closed without a fault | Without any fault, one replica of each shard installs snapshots repeatedly, and closes its subscriber each time | The cross-shard load exceeds the seed's small `max_backlog_bytes` |
