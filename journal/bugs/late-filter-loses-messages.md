# A proxy's confirmed subscriber missed messages because a node lacked the filter

**Found by** an independent tester (a model).

| Symptom | Cause |
|---|---|
| After a slow command, the second of two new subscribers missed an event | The reply to an outdated filter made the primary's feed complete again, so the replicas' copies counted as duplicates |
| It also missed `PUBLISH` messages | A silent node was sent only one filter, but all subscriptions were confirmed after 500 ms |
| After a link reset, the messages of 100 ms were lost | Requests used the new link at once, and the feed only after its retry delay |
| 2 of 40 starting proxies lost messages | One feed of each shard sufficed for a confirmation, while other links were still connecting |

**Fix.** The proxy tracks the *promised* version of the filter: the latest that a confirmed subscription needs, also if a timeout has confirmed it.

- Each node is sent that version at once, and on a new link before the waiting requests. A confirmation awaits links in their first attempt.
- A feed covers entries only from the reply to that version on. Until then replicas supply them, behind the primary's earlier unlogged messages.
- A node applies the filters after each batch of requests, so after a stall it does not matter whether it reads the filter or the `PUBLISH` first.
- If the filter is still too late, the reply has the age of the last message that the old one omitted, from `PublicationHistory`. The proxy closes its
  subscribers if that may be after the promise.

| Rejected | Why |
|---|---|
| Confirm only once every node has answered | One silent node would block each subscription for 10 s |
| Close if the count of unlogged messages has changed | Any subscription during a stall of a publishing node would close all subscribers |

**Cost.** A node copies each unlogged message once more, and keeps 64 KiB of channel names. The close is needless if the node has evicted names since the
promise or is of format version 2, which reports no age. If a host drops packets, subscriptions take 1 s in a proxy's first 5 s.

**Limit.** In 1 of 3,000 simulator seeds, a node was paused across the subscription, and then published one batch before it ran the filter. The proxy
closed its subscriber, which the check for single faults reports. That [remains open](resumed-node-publishes-before-filter.md).

**Tests.** `LateFilterTest`, `FeedPrecedesTheRequestsOnANewLink` and `AwaitsEveryLinkOfAStartingProxy`.

## A late reply closed all subscribers

**Found by** the tester of this fix (a model). If the reply rather than the request was late, a message from before the subscription counted as lost.

**Fix.** Only the subscribers that need the late filter are closed. Their close can still be needless: without a common clock, the proxy cannot tell
a late request from a late reply. `LateReplyClosesNoEarlierSubscriber` shows both.
