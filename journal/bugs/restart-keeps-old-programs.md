# `cluster restart` kept the old programs after a symbolic link had changed

**Found by** an independent tester (a model). With the installation's link switched to a new release, the command succeeded and
every process still ran the old one.

**Cause.** `get_sibling_program` read `/proc/self/exe`, in which the kernel has resolved all links.

**Fix.** It uses the path that was passed to `execve`. It follows a link to the program itself only if the sibling beside that
link is missing or belongs to another installation.

**Cost.** None. An agent of 0.2.0 still restarts from its resolved path, so that upgrade needs SIGKILL and a new start.
Another tester (a model) found that the upgrade steps omitted this. docs/operating/agent.md now says it.

**Tests.** `test_cluster_restart_follows_the_link_of_the_installation` and `test_link_to_only_the_agent_finds_the_server` in
`tests/integration/test_agent_supervisor.py`.
