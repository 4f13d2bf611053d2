# Five limits were missing or too narrow

**Found by** independent testers (models).

| Symptom | Cause and fix | Test |
|---|---|---|
| Import sources of four primaries took all descriptors of their server | Each node compared only its own sources with the quarter. They now share one count | `ImportFlowControllerTest` |
| A subscription to a channel name of over 64 MiB stopped a proxy's feeds | The name exceeded the argument limit of a feed request, which was resent for ever. A name now has the limit of a key | `ChannelOfASubscriptionHasTheLimitOfAKey` |
| Tracking took 64 MiB for each node under any cgroup limit | `max-tracking-memory` now shrinks with the other buffers | `LimitsSumToLessThanTheAvailableMemory` |
| A pipeline under `CLIENT REPLY OFF` stopped a proxy for 10 s | Only unsent output ended a client's turn. Now 64 KiB of discarded replies end it too | `PipelineWithoutRepliesTakesTurnsWithOtherClients` |
| A message of 24 MiB for 40 proxies stopped its shard indefinitely | A member copied it for all feeds at once, and then closed those that did not fit, which asked again. A feed now waits for output memory, and an iteration copies about 8 MiB. The last proxy gets the message later | `ProxiesGetALargeMessageInTurn` |
