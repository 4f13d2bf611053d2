# A restarted node with a fast wall clock dropped messages

**Found by** a developer (a model), from reading, and reproduced in the simulator.

**Cause.** Until it serves, a new process skips the notifications of entries that are older than its start, by its own wall clock. If that clock is ahead,
it also skipped entries that followed a confirmed subscription.

**Fix.** It skips nothing from its first subscription on.

**Cost.** A client that subscribes while the node catches up can receive messages from the time that the node was down.

**Test.** `RestartedNodeWithAFastWallClockDropsNoMessage`.
