# Why subscribers are closed in more cases than in 0.4.0

The [review of 0.5.0](review-tests-of-0.5.0.md#promises) lists what the manual promises less. A developer (a model) checked whether each old promise can be restored.

| Case | Result |
|---|---|
| A subscription just before `add-shard` | [Restored](bugs/added-shard-closes-recent-subscribers.md), except during an upgrade |
| A shard was silent during the subscription, and has a message from before its answer | Necessary, see below. 0.4.0 guessed by clocks, and [delivered old messages](bugs/subscription-start.md) |
| A pending write whose decider is down has a message | Necessary, see below |
| A message has waited 10 s for an earlier one of its connection | The alternatives are the wrong order of 0.4.0, or a feed that one dead shard stops without a limit |
| A node's log has not shown the loss of a slot within 2 s | The node cannot send `sunsubscribe` behind messages that it lacks. Waiting longer would hide the new owner's messages for as long |
| node-redis is closed instead of getting `sunsubscribe` | The library [can miss that push](bugs/shard-subscription-ends-early.md), and a node cannot see whether a command is pending in the client |
| An invalidation follows only the earlier reads of its key | In the pipeline `SET k`, `BLPOP`, the invalidation must come with the first reply, or the client [reads its cache behind its write](bugs/cache-misses-own-write.md). So it cannot follow the second |

## A silent shard

Shard D is silent from before a subscription until after its confirmation, and then shows a commit with a message. In one execution, D committed and
acknowledged it before the subscription, and then stopped. In another, D was only cut off from the subscriber's process, and committed after the confirmation. The first
forbids the message, and the second requires it. Without synchronized clocks, the subscriber's process receives the same bytes in both, so it must close.

The same holds if D is the decider of a prepare on a healthy shard. The prepare precedes the subscription in both executions. Dropping its message is still wrong
in the second, where the subscriber can read one of D's keys after its confirmation, and see the state before the commit.

Only a confirmation that waits for D avoids the close. One dead shard would then stop all subscriptions of the cluster, also to channels that it never serves.
