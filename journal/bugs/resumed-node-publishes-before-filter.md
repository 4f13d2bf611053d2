# A resumed node publishes before it has a proxy's filter

**Open.**

**Found by** simulator seeds 410025040, and 520000760 with `--with pubsub`, both on b204d86: "a single fault has closed the proxy's subscriber".

**Cause.** In both, a node is paused while a client subscribes, so the proxy confirms the subscription without that node's reply. The resumed node has the
filter and other clients' `PUBLISH` commands in different sockets. In the first seed it ran two messages 70 and 20 µs before the filter. Its reply reports the
omission, and the proxy closes the new subscriber. So the close is correct: a message was lost. The first diagnosis, a replica's copy that overtakes an unlogged
message, was wrong.

None of these options was built:

| Option | Why not |
|---|---|
| Confirm only once every node has answered | One silent node would block each subscription for 10 s |
| Delay unlogged messages after a stall of the event loop | A filter on a new or slow link outlasts any delay, and each slow command would delay `PUBLISH` |
| Retain the payloads, and send the omitted ones with the reply | The node cannot tell which of them followed the confirmation, so a client that has subscribed again could get one twice. They would also follow later messages that passed the old filter. Both need a change of the link format |

**Test.** `ResumedNodeSendsTheMessageThatPrecedesItsFilter`, which is expected to fail. It also requires that the loss closes the subscriber. The simulator's
check is unchanged, so such seeds still fail.
