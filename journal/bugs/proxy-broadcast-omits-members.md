# A proxy confirmed `CONFIG SET` and `SCRIPT FLUSH` that had missed members

**Found by** an independent tester (a model). Just after a proxy's start, `CONFIG SET notify-keyspace-events` answered `OK` after
reaching one of nine nodes, so whole shards sent no `expired` events. A pause of 0.6 s had the same effect. After `SCRIPT FLUSH`,
replicas still ran the script.

**Cause.** The broadcast counted links that were ready, not the members of the map, and ignored a node after 500 ms of silence.
`SCRIPT FLUSH` went only to primaries, while `SCRIPT LOAD` reaches all nodes.

**Fix.** Both commands use `NodeBroadcast`. It waits for a complete map and for each member, repeats a call whose link closes, and answers
`UNKNOWN` after `retry-timeout-ms`.

**Cost.** The commands wait while a member is silent. A member that its primary reports as down is exempt: otherwise an application that sends
`CONFIG SET` at its start could not start beside one dead replica. A restart loses the setting too, so the manual requires it in the files.

**Test.** `ConfigSetWaitsForPausedAndUnlinkedMembers`, `BroadcastOmitsOnlyMembersThatAPrimaryReportsAsDown` and
`ScriptFlushReachesReplicas` in `tests/unit/proxy/cluster_operation_test.cpp`.

The tester of this fix found that `SCRIPT LOAD` also used the link to a seed with another name, and could so arrive after a later flush. It now
omits such links: `ScriptLoadUsesNoSecondLinkThatAFlushCouldOvertake`.
