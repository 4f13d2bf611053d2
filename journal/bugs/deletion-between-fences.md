# A resumed import missed a deletion between two fences

**Found by** an independent tester (a model), on 0.4.0. After `unfence`, a client deleted a key, and another import fenced the
source. `--resume` exited with 0, and the target kept the key.

**Cause.** Every deletion in the backlog of a source that is fenced now counted as an expiry. The same held within one run, after
its final state.

**Fix.** `FencedDeletions` asks the target for each deleted key, field and member. It must be absent, or have a deadline that the
source's clock has passed.

**Regression.** `--resume` then refused the source's evictions, and expiries of keys that the target's clients had set again. Each import record now has the source's count of write
commands at its final state. If that is unchanged, and the statistics were never reset, no client has deleted anything. The target is asked only otherwise.
A tester (a model) found that the count lacked `INCREX`, which deletes a key with a past deadline. It now has that, `SFLUSH` and `TRIMSLOTS`
(`test_resumed_run_detects_a_deletion_by_increx`).

**Cost.** The CLI of 0.4.0 cannot resume a run of this release with `--follow`. One pipelined read of the target for each key that expires during a cut-over.

**Tests.** `test_resumed_run_detects_a_deletion_between_two_fences`, `test_resumed_run_accepts_the_own_deletions_of_a_fenced_source` and
`test_resumed_run_detects_a_deletion_before_a_reset_of_the_statistics`.
