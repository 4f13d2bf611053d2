# Few busy shards saturated one server beside idle cores

**Found by** a benchmark against 0.3.0 (run by a model). Six shards at 1.5 million operations/s had a checkout p99 of 2.2 s instead of 9 ms.

**Cause.** The default number of servers ignored idle cores. A later split moved primaries, which lost their roles to other saturated servers.

**Fix.** The default follows the cores too, and a moved primary takes its role back. See [default-server-count.md](../default-server-count.md).

**Tests.** `test_default_server_count_follows_the_cores`, `test_node_with_a_primary_request_becomes_the_primary` and
`RestoresThePrimariesThatLeaveASaturatedServer`.

**Cost.** Hosts with few nodes and at least three cores use more CPU time.
