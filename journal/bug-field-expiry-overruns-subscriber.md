# A mass expiry of hash fields overran its subscriber

**Found by** a developer (a model), who reproduced a lead in the simulator. A subscriber of `hexpired` was disconnected in all four cases in which
[one of `expired`](bug-mass-expiry-overruns-subscriber.md) is not: behind on a node, behind on a proxy, after a stalled commit, and on a paused replica.

**Cause.** Nodes and proxies measured only the subscribers of `expired`, and `ExpiryWindow` counted only deleted keys.

**Fix.** A node or proxy also reports a backlog while all its subscribers of `hexpired` are behind. The window counts each field as a key.

**Rejected.** Reporting such a subscriber as current. The fastest subscriber sets the pace, so an idle one would end the pacing of `expired`
(`IdleSubscriberOfFieldsDoesNotSetThePace`).

**Cost.** A subscriber of `hexpired` that is over 2 MiB behind slows the deletion of keys too.

**Open.** A member reports one state for both events. So an idle subscriber of `expired` on another member overrides the backlog, and a member
without such a subscriber reports no progress, so its pause is not noticed. Left to try: one state for each event, which changes the peer protocol.

**Tests.** `MassFieldExpiryTest`, of which `PausedReplicaReceivesNoBurst` and `IdleSubscriberOfKeysOnAnotherMemberDoesNotSetThePace` are expected to fail.
