# A rolling update could stop two of three pods

**Found by** an independent reviewer (a model). It was read in Kubernetes' source, and not run.

**Cause.** With `podManagementPolicy: Parallel`, the controller deletes the highest outdated pod without checking the lower ones.

**Fix.** The manifest has `updateStrategy: OnDelete`, and the manual has a loop that waits for all pods before each deletion.

**Cost.** An update needs the operator's loop, instead of running by itself.

**Tests.** None, because no Kubernetes runs in the tests.
