# A failing cut-over lifted the fence of another run

**Found by** an independent tester (a model). One run fenced the source and lost its link to the target. A second run succeeded. The
first then timed out and removed the fence, and the source acknowledged writes again.

**Cause.** A run removed the fence and the pause if it had added them. Nothing recorded that another run relied on them.

**Fix.** No run ends either. A mark in the source's settings was rejected: `CONFIG SET` has no compare-and-set, a source may forbid it,
and `CLIENT UNPAUSE` ends everybody's pause. Until its first commit a run sets no fence and renews a pause of 5 s, which a
server never lets shorten a longer one. A gap in the renewals is detected by the writes in the stream.

**Cost.** After a failed cut-over, the source refuses writes for another 5 s.

**Test.** `test_failing_run_leaves_the_fence_of_another` in `tests/integration/test_import_cutover.py`.
