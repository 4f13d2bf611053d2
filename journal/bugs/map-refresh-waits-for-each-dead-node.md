# `cluster check` took 2 s for each dead node

**Found by** an independent tester (a model), on 0.4.0. With two of three hosts silent, it printed nothing for 52 s.

**Cause.** `refresh_map` tried every endpoint in turn.

**Fix.** After one other node, it asks the rest concurrently.

**Cost.** Concurrent connections to all nodes when two do not answer.

**Tests.** `test_check_asks_silent_nodes_together`.
