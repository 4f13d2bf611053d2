# A stalled `shard recover` discarded running members

**Found by** an independent tester (a model). The named node's disk stalled, and the node was cut off meanwhile. The other two
acknowledged a write. It then made itself the only voter, although the command had no `--fenced`.

**Cause.** The node checked the operator's conditions when it chose its floor, and decided who is silent later, from other reports.

**Fix.** It checks them with the reports that make that decision, and drops its floor if they fail. It discards nobody without
`--fenced` or while it follows a leader, and no member that has answered since the command.

**Cost.** If a member answers and then dies during `shard recover`, the command has to be repeated.

**Tests.** `StalledForcedRecoveryTest`. `StalledRecoveryTest` covers the two other places that drop a floor.
