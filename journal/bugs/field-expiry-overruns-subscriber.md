# A mass expiry of hash fields overruns its subscriber

**Found by** a developer (a model), who reproduced a lead in the simulator. A subscriber of `hexpired` was disconnected in all four cases in which
[one of `expired`](mass-expiry-overruns-subscriber.md) is not: behind on a node, behind on a proxy, after a stalled commit, and on a paused replica.

**Cause.** Nodes and proxies measure only the subscribers of `expired`, and `ExpiryWindow` counts only deleted keys.

**Open.** A fix made a node or proxy report a backlog while all its subscribers of `hexpired` were behind, and counted each field as a key. It was
reverted, because it [made writes get `OOM`](stalled-field-subscriber-causes-oom.md).

**Rejected.** Reporting such a subscriber as current. The fastest subscriber sets the pace, so an idle one would end the pacing of `expired`
(`IdleSubscriberOfFieldsDoesNotSetThePace`).

**Left to try.** One state and one rate for each event, which changes the peer protocol.

**Tests.** `MassFieldExpiryTest`, of which all but `CurrentSubscriberKeepsTheFullRate` are expected to fail.
