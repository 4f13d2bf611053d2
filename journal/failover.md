# Failover time

The targets for the longest checkout stall are 100 ms when the primary is killed and 700 ms when it goes silent.

Safety uses no lease, so a reset link can start a pre-vote at once. Both replicas then start at the same
instant, which would split the vote. A random delay would add its length to every failover. Instead a node that
grants a pre-vote withdraws its own, unless the logs are equal and it has the higher ID. In 300 simulated kills
and 300 simulated power losses, each election took one term.

Real processes at 100,000 operations/s, eight runs each, on three cores of an overloaded machine:

| Version | SIGKILL, median and range | SIGSTOP, median and range |
|---|---|---|
| Timeout of 450 to 600 ms | 35 ms, 25 to 152 | 750 ms, 651 to 1,394 |
| Timeout of 450 to 525 ms, load generator fixed | 30 ms, 20 to 35 | 523 ms, 500 to 553 |

The first row looked like a timeout that was too long. The server logs showed a new primary after 497 and
514 ms, in runs whose stalls were 705 and 639 ms: the load generator queued its oldest operations behind the
backlog (`load-generator-failover.md`). With the narrower range the logs showed 456 and 493 ms, so that change
alone gains about 30 ms. After SIGKILL they showed 7 and 16 ms.

The 100 ms heartbeat costs an idle primary 0.41 to 0.45% of a core and a replica 0.26 to 0.30% on that machine.

## Split votes after a one-way partition

Seed 888 had no primary for over 2 s. The primary could send but not receive, and stepped down after 0.9 s. Its
pre-votes then used up both replicas' rate limit on withdrawing, so neither withdrew for the other, and two
consecutive votes were split. The limit is now per candidate. With only that change, the seed's log is identical up to
the first of these elections, which succeeds. With 3 ms of network delay, 21 of 100 simulated partitions needed more
than one term before, and none does now.
