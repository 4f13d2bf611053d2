# A script that concatenated the server library could overtake an earlier write

**Found by** a developer (a model), who checked [the scanner](assembled-publish.md) against the sandbox. In a pipeline through a proxy, the message of
`(redis .. operand).call('PUBLISH', ...)` preceded a write on another shard, if the `__concat` metamethod of `operand` returned its left argument.

**Cause.** `may_script_publish` read the operator `..` as an access to a field other than `call`.

**Fix.** Such a script waits. No other route to the globals was found: the sandbox has no `getfenv`, `load` or `debug`, and hides the shared metatables.

**Tests.** `ReportsPublicationsAndComputedCommandNames` and `MessageOfAScriptOrTransactionFollowsAWriteOnAnotherShard`.
