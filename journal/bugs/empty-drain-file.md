# A power loss turned a restart's drain into an operator's

**Found by** an independent tester (a model), on an ext4 image that was shut down during `slotkv cluster restart`. One node stayed
drained, and the repeated command failed.

**Cause.** `drain-reason` is renamed into place without a sync, so the file system kept an empty file. Any text other than `restart`
counted as an operator's drain, which a restart never lifts.

**Fix.** An empty file is a write that did not survive, and means no drain. A sync was rejected: it would block the event loop of a node
that is drained because of its disk.

**Test.** `test_drain_whose_text_a_power_loss_has_dropped_is_ended`.
