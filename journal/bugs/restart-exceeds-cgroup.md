# A node that fitted its cgroup was killed at every restart

**Found by** an independent tester (a model). 0.4.0 has it too.

**Symptom.** A node served 100 MB in 127 MiB, under a limit of 256 MiB. After a clean stop, the kernel killed it during each load. A rolling
restart left the shard down.

**Cause.** The scan of the log reads three segments of 32 MiB at a time. jemalloc kept those freed buffers resident for 10 s, while the
keyspace, which maps its own pages, was loaded.

**Fix.** The scan returns the free heap pages when it ends. Under a limit below 512 MiB it reads one segment at a time. The tester's
script then peaked at 133 to 167 MiB, instead of 261 to 297. It also passed with 45 MB under 128 MiB, at up to 106 MiB.

**Cost.** Under such a limit the load does not read ahead, which [gained a third of its time](../restart-time.md). A load still needs one
segment, so a limit of 64 MiB was not tried and may not suffice.

**Test.** `test_restart_does_not_keep_the_buffers_of_the_log`: 218 MiB, and 345 without the fix.
