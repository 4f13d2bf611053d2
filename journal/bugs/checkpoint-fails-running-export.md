# A checkpoint made a running export look like a disk fault

**Found by** an independent tester (a model), as one line in a server's log under load: `cannot export the log entries of ...: cannot open .../wal-00000014: No such file or directory`.

**Cause.** An export reads the common log on its own thread. A checkpoint that the same node activates meanwhile releases those segments and cancels the export.
Only a successful copy was checked for that. A failed one caused the warning, a relocation of the node's writes and a second checkpoint. No data was at risk,
because a cancelled export is never activated.

**Fix.** The result of a cancelled export is ignored.

**Cost.** None.

**Test.** `CommonLogTest.CheckpointDuringAnExportRequiresNoFurtherCheckpoint`. The tester's random run showed it once in 13 power losses, and was not repeated.
