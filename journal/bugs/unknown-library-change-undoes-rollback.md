# A library change that got `UNKNOWN` undid its rollback

**Found by** an independent tester (a model). The compare-and-set of version 2 was delayed, and the client got `UNKNOWN`. It reloaded version 1 on
another primary, which was acknowledged. Then the request arrived, and all shards ran version 2.

**Cause.** A direct client's load of unchanged content was acknowledged without a new version, so the delayed request's
[precondition](catalog-changes-have-no-order.md) still held. If the client closed its connection instead, the node took that for a half-close,
and repeated the change with a new precondition.

**Fix.** Such a load gets a new version, unless the libraries or settings have changed since the primary admitted it. That change has already
invalidated every earlier precondition, because a request is sent only after each shard has confirmed its digest. After its client's hangup, a
change ends with `UNKNOWN` if another one has overtaken it.

**Cost.** A cluster client that sends a change to one primary after another causes one commit on every shard for each primary. Concurrent copies
share their commits. A client that half-closes gets `UNKNOWN` beside a concurrent change.

Proxies and upgrades have [their own fix](library-change-outlives-its-client.md).

**Test.** `UnknownChangeDoesNotUndoItsRollback`, `ChangeOfAHalfClosedConnectionRunsUnlessALaterOneOvertakesIt`.
