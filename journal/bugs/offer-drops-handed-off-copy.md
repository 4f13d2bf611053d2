# An offer dropped a copy that awaited its activation

**Found by** a developer (a model), from the code, and reproduced in the transfer harness. The target served the slot without any key.

**Cause.** A target activates the slots some time after the decision: after its other queued messages, and once its clock has reached the source's.
A source whose forced recovery had lost the handoff offered a new attempt meanwhile. The target dropped its copy, but still carried out the decision.

**Fix.** A target that has received a handoff ignores offers. The source then learns of its lost handoff as if the activation had come first.

**Cost.** None.

**Test.** `SourceRecoveryTest.NewAttemptDropsNoCopyThatAwaitsItsActivation`.
