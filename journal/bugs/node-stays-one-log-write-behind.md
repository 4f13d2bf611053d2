# A node that missed one group commit stayed one behind

**Found by** a developer (a model), in the code, after a trace of the main job had shown many commits that took two log writes.

**Cause.** The late entry's write waited for the next tick. A node has one write outstanding, so that tick's entry missed the group commit too, and so on.

**Fix.** Entries join a write until its group commit starts, unless they follow a truncation or an unwritten hard state. See [commit-path.md](../commit-path.md).

**Cost.** None was measured.

**Test.** `DurableLogWriterTest.EntriesJoinAWriteUntilItsGroupCommitStarts`.
