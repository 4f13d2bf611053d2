# Batching throttles light closed loops on a dense server

**Found by** a developer (a model), as the cost of keeping the ticks of servers with eight or more nodes.

**Cause.** Such a server needs twice the CPU time without ticks, so `BatchPacer` discounts the noise of a trial, up to a ratio of 1.5 between the two rates. A light load has few
requests in each trial, and so gets the whole discount.

In the pacer's model with three servers, this is the rate with batching as a share of that without:

| Operations in flight | Commit, ms | One node | Eight nodes |
|---|---|---|---|
| 48 | 4 | 0.99 | 0.68 |
| 96 | 6 | 0.91 | 0.70 |
| 384 | 4 | 1.00 | 0.72 |
| 384 | 10 | 0.81 | 0.79 |

The last row shows that commits of 10 ms also cost a server with one node a fifth.

**Open.** A smaller discount would let noise stop the ticks in the on-sale, and needs a measurement at 120 shards. It was not tried.

**Test.** The expected failure `BatchPacerClusterTest.CostsClientsOfDenseServersUnderSevenPercent`.
