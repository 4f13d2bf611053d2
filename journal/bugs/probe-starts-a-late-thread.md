# A directory probe started a thread long after the start

**Found by** `test_resource_use_stays_flat`, in which one node went from 15 to 16 threads.

**Cause.** The new probe shares the pool that writes state files, which began with one thread and grew when both first overlapped. That is
inferred from the code. At the thread limit, a vote would have waited behind a stalled probe.

**Fix.** The pool starts with two threads.

**Cost.** One idle thread for each server.

**Test.** The same test, which needs that overlap by chance.
