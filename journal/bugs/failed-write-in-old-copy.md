# An old copy with a failed write passed for the current disk

The simulator's durability check found it at seed 930013021 of build 276b084, with `fail-disk` and `recent-copy`.

A failed write can be intact in the log. Its retry has the same write number but more entries. A copy from between the two
therefore had the marker's write count, so it counted as verified although it lacked acknowledged entries.

The first fix wrote a new state generation after the retry. That detected an old copy of the whole disk, but not an old copy of only a
shared server's log beside the current data directory. It also wrote a state file on the thread of the group commit.

The batch with the retry is now appended twice before it is acknowledged. A copy that holds the failed write ends at least one write
before the marker's count, wherever the state files are. The whole write is repeated, because a repetition of only its last entry would
let the loader treat the earlier ones as committed, and a further retry would then look like corruption.

`FailedWriteTest` covers both kinds of copy.
