# A stopped participant failed a connection's scripts on other shards

**Found by** a tester (a model), as a regression of [an earlier fix](returned-message-unordered.md). A second after a cross-shard script's
`SPUBLISH`, the channel's shard stopped. The connection's scripts and messages on other shards got `CLUSTERDOWN` throughout that outage.

**Cause.** The proxy asked for the message's position only at the connection's next message, and after one script that publishes it counts
every writing script as a message.

**Fix.** It asks right after the decision. If the position is still unknown 100 ms later, scripts are sent as unordered again, so only one that
does publish is rolled back and waits.

**Cost.** One read of the participant for each such script, also if no message follows. If the participant fails before it has answered that
read, the connection's messages still wait for it, as their order requires, and so do its scripts while it watches keys. Other requests cost
one comparison for each deferred advance of their pipeline.

**Tests.** `StoppedParticipantTest`.
