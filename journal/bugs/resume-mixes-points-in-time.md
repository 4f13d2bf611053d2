# `--resume` accepted another `--until`

**Found by** an independent tester (a model), on 0.4.0. The finished slots kept one point in time, and the others got another.

**Cause.** The digest covered every block that was read, so two limits in one block had equal digests.

**Fix.** The digest includes the limit.

**Cost.** `--resume` with another `--until` is refused.

**Tests.** `test_resumed_run_refuses_another_point_in_time`.
