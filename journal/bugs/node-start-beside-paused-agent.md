# A killed node could not start beside a paused agent

**Found by** an independent tester (a model). The node exited after 30 s.

**Cause.** It asked the agent for its entries in the shared log, and read the files only if it could lock them.

**Fix.** After 1 s without an answer it reads the files without the lock. Every entry that its earlier process saw completed is
durable there. An agent that resumes meanwhile can overwrite the current file only after it has completed a batch in the other,
which changes the marker, so the read counts only with an unchanged marker. Starting as a damaged node was rejected, since that
would count as one of the shard's lost disks.

**Cost.** Such a start takes 1 s longer than one beside a running agent.

**Tests.** `test_killed_node_recovers_its_stream_beside_a_paused_agent` in `tests/faults/test_agent_faults.py`.
