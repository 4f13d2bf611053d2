# A repeated `cluster restart` skipped a host whose server had crashed

**Found by** an independent tester (a model). The command exited with 0, and that host kept its old settings.

**Cause.** A process without a mark that was younger than the marks counted as restarted. After a crash, the old agent starts it from the old configuration file.
Without any mark, a node that was drained for a restart counted as restarted, which a crash on the last host also satisfies.

**Fix.** The node's agent must be younger than the marks too. Without marks, every node is restarted.

**Cost.** A run that is interrupted during the start of its last host restarts that host twice, like the others. The agent's age is that of its PID file, so a
backward step of the wall clock between two runs can still hide a host.

**Test.** `test_repeated_restart_covers_a_host_whose_server_has_crashed`.
