# A rolling restart silently ended a proxy's keyspace events

**Found by** an independent tester (a model). An application sent `CONFIG SET notify-keyspace-events Ex` to a proxy and subscribed. After
a rolling restart it got 0 of 20 events, on a connection that stayed open.

**Cause.** The proxy only broadcast the command. A restarted node forgets it, and the proxy hides the restart from the client.

**Fix.** After the broadcast, the proxy stores the value as a cluster setting, and answers with that result.

**Cost.** The command takes a commit on every shard. The value now overrides the nodes' flags until `slotkv config unset`.

**Test.** `ConfigSetReachesAStoppedMemberAndSurvivesItsRestart`.
