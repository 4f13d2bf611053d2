# Deep pipelines of cross-shard requests hung a proxy or exhausted its memory

**Found by** an independent tester (a model), without any fault.

| Load | Before | After |
|---|---|---|
| 20 clients, each with 4,000 pipelined two-key `MGET`s | No reply after 14,000 (0.4.0: 1.1 s) | 0.7 s |
| 100 clients with 1,000 each: a bystander's slowest `GET` | 7.7 s | 0.06 s |
| 20,000 `MGET`s/s on 50 connections, and one shard pauses for 2 s | No recovery in 30 s | Caught up within 4 s |
| 100 clients with 4,000 `MSET`s each: the proxy's memory | 1.3 GiB, also in 0.4.0 | 69 MiB |

**Causes.** Every idle request queued its own ticket in the `AttemptScheduler`, and each ticket's turn dispatched the whole pipeline. A pipeline at its part
limit started nothing, so one iteration took tickets times requests. That outlasted the nodes' read validations, and every attempt was repeated.
Each admitted request also had a coordinator of about 3 KB, which no limit counted.

**Fix.** A queued attempt holds the later attempts of its pipeline, which then use its turn. `CoordinatorBudget` stops a client's input at 2 MiB of coordinators, or at
its equal share once all clients have used an eighth of `max-output-memory`. Charging them as output was rejected: from half of that limit, every pipeline
runs one attempt at a time, and subscribers are closed.

**Tests.** `tests/integration/test_proxy_deep_pipelines.py` and `DeepPipelinesWaitInTheInputAndLeaveOthersTheirShare`.

**Cost.** A connection has at most about 500 cross-shard requests in flight, and a queued one delays its later ones for other shards. The coordinators take up
to a quarter of `max-output-memory` besides the replies.
