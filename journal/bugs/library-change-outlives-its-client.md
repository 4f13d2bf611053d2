# A library change undid a later one, through a proxy or during an upgrade

**Found by** a developer (a model), as the open part of [an earlier fix](unknown-library-change-undoes-rollback.md). A client gave up on
`FUNCTION LOAD REPLACE`, or got `UNKNOWN`, and loaded another version. The shards then returned to the first.

**Cause.** A proxy did not report the hangup to the node, which repeated the change for 3 s. It also sent a change that it had held back,
however long ago its client had left. During an upgrade there is no sequencer: a delayed change and its successor drew the same sequence,
so their contents decided, and a rollback to unchanged content got no version at all.

**Fix.** The proxy reports the hangup. If the change is over 50 ms old, it closes the circuit instead, or does not send the change.
Without a sequencer, a round first stores a tombstone with its sequence on all shards, which 0.4.0 takes for a deleted library. So the entries
are in transit only once every later change must exceed them. Each change gets a version, and one whose client has hung up loses a tie.
The sequence advances by two, to exceed an unreserved one of 0.4.0. No test covers that step.

**Not fixable.** A node of 0.4.0 can draw its version after it has answered `UNKNOWN`. A process that reads a request together with its
connection's end, as after a pause, gets the same bytes from a client that has half-closed and awaits the reply. That change runs, like any write.

A tester (a model) showed the first case through a new proxy: beside a paused primary of 0.4.0, 19 of 53 later changes were undone. Both rounds
draw one sequence, and the contents decide. No message cancels a round of 0.4.0, and its versions ignore the proxy. Holding the later change back
would need knowledge of the earlier one, which another proxy or node lacks. So a proxy could only refuse all changes until the upgrade
ends. Likewise, a proxy of 0.4.0 keeps a closed client's circuit open, so a node gets the same bytes as from a client that waits.

**Cost.** One more quorum round for each change of libraries or settings during an upgrade. A client of a proxy that half-closes over 50 ms
after its change, or while that waits so long for a node, gets an error. The fix caused two regressions:
[shared versions](hung-up-changes-share-a-version.md) and [refused pipelines](half-closed-pipeline-of-changes-refused.md).

**Tests.** `tests/unit/proxy/library_order_test.cpp`. Expected failures: `ChangeThatIsReadWithItsHangupUndoesALaterOne` there, and
`tests/faults/test_upgrade_library_order.py`.
