# The default number of servers ignored a CPU quota

**Found by** a review of [the rule](../default-server-count.md) (by a model). A container with one core's quota on a large machine started four event loops.

**Cause.** The agent counted the cores of its affinity mask, also when it split a saturated server.

**Fix.** Both use the lowest quota of the cgroup and its ancestors, rounded up.

**Cost.** None measured.

**Tests.** `RoundsTheLowestCpuQuotaUpToCores` and `ReadsTheCpuQuotaOfVersionOne`. `test_default_server_count_follows_the_cpu_quota` starts an agent beside substituted cgroup files. No test covers the split of a server.
