# A cross-shard script's `SPUBLISH` was not ordered

**Found by** a developer (a model), as the open part of [an earlier fix](connection-messages-reordered.md). Scripts that published to the
channels of two shards in turn arrived as 1, 3, 0, 2.

**Cause.** A participant logs such a message with the outcome. That entry named no predecessor, and the proxy did not know of it.

**Fix.** The decider adds its own position to that outcome, behind the connection's `PUBSUB FOLLOW`, if the vote shows format version 5. The
decision's reply names the channel. Before the connection's next message, the proxy reads that name, which awaits the lock and yields the position.
Enclosing each script in such reads would have tripled a checkout's round trips, and awaiting them in the script's request would delay its reply.

**Cost.** The next message took one more round trip, and [failed while that participant was down](stopped-participant-fails-later-scripts.md).
Other scripts cost one comparison. The messages [within one request](messages-of-one-request-reordered.md) stay unordered.

**Tests.** `MessageOrderTest.ShardMessagesThatScriptsReturnToParticipantsKeepTheirOrder`, and `ReturnedShardMessagesKeepTheirOrderInAPipelineOfPlainMessages`.
