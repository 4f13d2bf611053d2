# The final check of 0.5.0

The last change of the product's code is dec4a610. The table names the build of each check, because fixes landed while they ran.

| Check | Build | Result |
|---|---|---|
| Recorded histories, most with power losses that drop unsynced writes, by two independent testers (models) | 7048b429 to b78f55f2 | 19 histories with about 6 million transactions, and no confirmed violation. One lost queue element came from a checker that ignored the backlog, but its record was deleted. `tests/faults/test_power_loss.py` keeps the recorder |
| 69,000 unused simulator seeds from 41000000 | 7048b429 to 0840e7c2 | Five failed, with three causes in the product, which are fixed |
| 50,000 more from 42000000 | a264262a to dec4a610 | Two failed, both by errors of the checkers: [one](bugs/clock-checker-forgets-fault-during-election.md), [the other](review-stricter-checks.md) |
| The 68 seeded bugs | 380e118a | All detected. [One had not been](bugs/seeded-read-index-bug-undetected.md) |
| The fault tests at full size, six at a time | 75d058d7 | 200 passed, and four are expected failures |
| The 148 scripts that reproduce the bugs of 0.4.0 | 75d058d7 | 146 pass. The stream value that aborts Redis and RQ's `Queue.empty()` are open. Three assume one server for each host, and ran on two cores. One passed only on a rerun, which showed [a new bug](bugs/flush-beside-migrations-answers-unknown.md) |
| The upgrades of loaded clusters of 0.4.0 and 0.3.0 by the changelog, with and without faults, and formats 1 to 4 | dec4a610 | Pass |
| `make run` in a fresh clone | 75d058d7 | Passes |

A history during an upgrade, with proxies of 0.4.0, had the known reordering of messages, and six messages from before their subscription. Those resemble a
bug of that release's proxy, and were not diagnosed.

Only the newest test files ran on two cores.

## The main job

Builds without profile-guided optimization ran alternately, three times each, on an idle machine with 32 cores. Cells are the median (range). The commands are those of
[the manual](../docs/reference/performance.md#method), with 10 s at 120 shards.

| Load | Build | Server µs | Proxy µs | Checkout p50, ms | p99, ms |
|---|---|---|---|---|---|
| 120 shards, 1.5 million operations/s | 0.4.0 | 10.8 (10.7-10.9) | 3.6 (3.6-3.7) | 12.4 (11.6-14.7) | 37 (35-55) |
| | b78f55f2 | 9.7 (9.1-10.1) | 3.1 (2.9-3.2) | 11.8 (10.4-11.8) | 35 (27-35) |
| 12 shards, 150,000 operations/s | `baseline` | 47 (44-59) | | 14 (5.6-19) | 57 (24-120) |
| | 75d058d7 | 29 (23-30) | | 3.8 (3.1-22) | 12 (4.8-195) |

At 120 shards the release uses a tenth less CPU time than 0.4.0. Its p99 is within the noise of that release's, and misses the limit of 5.25 ms.
`baseline` has no proxy, so it ran only the smaller load. During those runs the host withheld up to a quarter of the CPU time, which makes their latencies meaningless.
