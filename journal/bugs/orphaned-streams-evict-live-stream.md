# Orphaned streams displaced a killed node's stream

**Found by** an independent tester (a model). One node restarted 13 times with an empty directory. When another node of the host
was then killed, the agent dropped its stream from the shared log, so a crash counted as a lost disk.

**Cause.** Nothing closes the stream of an emptied directory. Streams of absent nodes were dropped in the order of their opening, and the
node that had run longest had the oldest.

**Fix.** A stream whose node has opened a later one is dropped first. Closing it at once would be wrong for a node that has only run
on a copy of its directory meanwhile.

**Test.** `SharedLogWriterTest.EvictsSupersededStreamsBeforeTheLatestOfANode`.
