# A cgroup's default refused ordinary scripts

**Found by** an independent tester (a model) of the change that fits the scripts' memory to a cgroup. With four nodes in 1 GiB, a script that
stores an argument of 1.5 MB failed. 0.4.0 served it.

**Cause.** The limit was 2% of one node's share, although a server runs one script at a time.

**Partial fix.** It is multiplied by the agent's nodes per core, like the limit on elements.

**Cost.** A core with under 1.6 GiB still has less than the 32 MiB of 0.4.0, and needs `max-script-memory` for larger scripts.

**Open.** The tester's script, which has one node in 256 MiB, is still refused. So is a `SORT` of 150,000 elements. The limits assume the
worst case for each request, and only charging its real memory would serve both those and the cgroup.

**Test.** `MemoryDefaultsOfServerTest.ScriptGetsThePartsOfAllNodes`.

**Expected failures.** `MediumCgroupTest` has both requests, with the defaults for 256 MiB.
