# A library change undid a later one, through a proxy or during an upgrade

**Found by** a developer (a model), as the open part of [an earlier fix](unknown-library-change-undoes-rollback.md). A client gave up on
`FUNCTION LOAD REPLACE`, or got `UNKNOWN`, and loaded another version. The shards then returned to the first.

**Cause.** A change ran unless somebody had noticed its client's close in time. A paused proxy notices nothing, a proxy of 0.4.0 reports nothing, and a
request that is read together with the close looks like a half-close. During an upgrade there is no sequencer: a delayed change and its successor
drew the same sequence, so their contents decided, and a rollback to unchanged content got no version at all.

**First attempt.** The proxy canceled a change that was over 50 ms old at the hangup. That missed every pause and slow reset, and
[refused half-closed pipelines](half-closed-pipeline-of-changes-refused.md). It is deleted, except for a primary of 0.4.0.

**Fix.** The default is reversed: a change needs evidence that its client was still there after the entry that it replaces was stored
(`src/commands/client_presence.h`). Only the coordinator's monotonic clock dates both.

| Client | Evidence |
|---|---|
| Direct, connected | It has not hung up once the node has read all shards |
| Proxied, connected | The node refuses with its time, the proxy polls the client's socket, and repeats the change with that time. A paused proxy repeats nothing |
| Closed or half-closed | A [lower bound](half-closed-change-in-the-backlog.md) of its connect time, also for a connection in the backlog of a paused process |
| Of a proxy of 0.4.0 | The change's arrival at the node. No close is needed |

Equal content, other libraries and the connection's own changes overtake nothing. Without a sequencer, a round first stores a tombstone with
its sequence on all shards, which 0.4.0 takes for a deleted library. So the entries are in transit only once every later change must exceed them.
The sequence advances by two, to exceed an unreserved one of 0.4.0. A change whose client has hung up advances it by one, and loses a tie, which caused
[a regression](hung-up-changes-share-a-version.md). With two, it undid 3 of 50 later changes that a primary of 0.4.0 coordinated, and with one none of 53. No test covers these steps.

**What 0.4.0 allows.** Both orders of two changes are valid while both clients wait, so the first one's close or arrival time must reach whoever orders them.

- A primary of 0.4.0 draws its version whenever its round gets that far, also after it has answered `UNKNOWN`, and no message cancels a round. A new
  proxy therefore holds its later changes until the abandoned one is answered. That removes the case of a tester (a model), in which 19 of 53 changes
  were undone. Another proxy cannot know of it, so only a refusal of all changes until the upgrade's end would be safe.
- A proxy of 0.4.0 sends neither a close nor an age. A change that it has held, or resent after a failover, is byte for byte a new one.
- Without a sequencer, two rounds can reserve one sequence. If no hangup is known then, the contents decide.

In every release, a request whose close is still in the network is byte for byte that of a waiting client, as is any other write.

**Cost.** One round trip between proxy and node to replace a library or setting, and one `getsockopt` for each accepted connection. One more quorum round
for each change during an upgrade. A half-closed client's change gets `UNKNOWN` if another connection has changed that library since it connected.
Through a proxy of 0.4.0, so does the second of two concurrent changes of one library.

**Tests.** `tests/unit/proxy/library_order_test.cpp`, and `tests/faults/test_upgrade_library_order.py`, whose case with two proxies and old nodes is an expected failure.
