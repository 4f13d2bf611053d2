# A resumed import missed a deletion between two fences

**Found by** an independent tester (a model), on 0.4.0. After `unfence`, a client deleted a key, and another import fenced the
source. `--resume` exited with 0, and the target kept the key.

**Cause.** Every deletion in the backlog of a source that is fenced now counted as an expiry. The same held within one run, after
its final state.

**Fix.** `FencedDeletions` asks the target for each deleted key, field and member. It must be absent, or have a deadline that the
source's clock has passed.

**Cost.** One pipelined read of the target for each key that expires during a cut-over.

**Tests.** `test_resumed_run_detects_a_deletion_between_two_fences`.
