# Low bandwidth at a primary stopped its shard

**Found by** an independent tester (a model). The peer output of the primary's host was limited to 20 Mbit/s, and a client pipelined 30,000 writes of 1 KiB.
Another client's writes failed for 18 to 27 s, where 2 s are promised. No data is lost. The tester reproduced it on the previous release too.

**Cause.** Every way to a new primary waits behind the queued entries.

- A replica counts each received byte as activity of its leader, and so starts no election.
- A leadership transfer needs a successor that has the whole log, and times out.
- The [detection](../../docs/operating/slow-hosts.md#detection) gave no verdict during one large write.
- Replicas that [receive an entry](large-entry-on-slow-link.md) postpone the primary's commit timeout.

**Tried**, with real processes and the tester's script at 20 Mbit/s. Each value is the outage of one run, in seconds.

| Change | Limited hosts | 30,000 writes of 1 KiB | One write of 16 MiB |
|---|---|---|---|
| None | The primary's | 4.6, 4.6, 19, 26 | 14, 14 |
| None | All | 23 | 15, and the write succeeds |
| A replica that is not current ignores partial messages | The primary's | 26 | 5.3 |
| The same | All | 21 | 5.4, but the primary is deposed and the write fails |
| A primary steps down as soon as it is judged slow | The primary's | 8.8, 9.8, 12, with 3 to 5 step-downs each | 14 |

Neither change reaches 2 s. The first deposes a primary for a large write on a uniformly slow network, and the second causes repeated elections.

**Not tried.** Stepping down after 3 s without a commit, and resetting the links to drop their queues. `PeerSender` has no reset, and an agent's links carry other shards too.
The rule would also apply on a uniformly slow network, where no primary could then commit a large write. A full fix must first measure the bandwidth between the replicas.

**Fix.** A [commit window](../progress-deadlines.md#slow-links-of-a-primary) keeps the backlog out of the log. One large write remains a limit.

**Tests.** `SlowLinkTest`.

**Small writes** still stop a shard if the window has opened on fast links. Simulated outages at 20 Mbit/s, in seconds:

| Burst | After an idle period | After 32 MiB/s on fast links |
|---|---|---|
| One connection, 16,000 writes of 1 KiB | 0.2 | 5.6 |
| 200 connections, 40 of 1 KiB each | 0.9 | 6.6 |
| 4,000 connections, one of 4 KiB each | 0.4 | 11.1 |

The burst is admitted before any commit shows the new rate, so only a window that never opens would prevent it. The first row is the expected failure
`SmallWritesOnLinksThatHaveJustBecomeSlowStopWritesForAtMostTwoSeconds`.
