# The tail of a long pipeline failed while slots migrated

**Found by** an independent tester (a model), without any fault. A client pipelined 2,000 reads of 100 kB and read 200 replies per second, while
one slot moved per second. The tail got `CLUSTERDOWN`, a regression of [the common retry timeout](proxy-retry-timeout.md).

| Symptom | Cause | Fix |
|---|---|---|
| `CLUSTERDOWN` after six migrations | A redirect closes the stream, and each request behind it was charged the time since its send | An answer to an earlier request restarts the timeout. Backpressure does not count |
| About 23 `TRYAGAIN` for reads | Later reads had run on the target before the migration was announced | If only reads were sent later, their replies are discarded, and they run again in order |
| By reading: `CLUSTERDOWN` at once after a link reset | A timeout for one refused slot marked its shard as down | Only a `CLUSTERDOWN` that names no slot does. Others end the wait of that connection's pipelined requests alone |

**Rejected.** Letting a read follow later reads without repeating them: the connection would see the target's state go backward.

**Cost.** A migration can make a connection read its buffered replies, about 2 MiB, again. A later write on any shard still causes `TRYAGAIN`.

**Tests.** `SlowlyReadPipelineSurvivesManyMigrations`, `ReadThatHasOvertakenARedirectedRequestIsRepeated` and `RefusedSlotDoesNotMarkItsShardAsDown`.
