# An old copy with a failed write passed for the current disk

The simulator's durability check found it at seed 930013021 of build 276b084, with `fail-disk` and `recent-copy`.

A failed write can be intact in the log. Its retry has the same write number but more entries. A copy from between the two
therefore had the marker's write count, so it counted as verified although it lacked acknowledged entries.

The first successful write after a failed one now also writes a new state generation, before it is acknowledged. A new generation
before the retry would not suffice, because a copy from after that state write still holds the failed write.
