# A power loss in the first election blocks a repeated `cluster create` (open)

**Found by** an independent tester (a model). All nodes rebooted after the founder's vote request, and before a replica had its log. Each repeated `create`
timed out, as did `shard recover` without `--fenced`. No data is lost.

**Cause.** `may_have_served` tests the founder's current term, which a candidate has already raised.

**Not fixed.** No fix was built. The term of the last log entry would identify a founder that has never won, but `CLUSTER NODESTATE` does not report it.
It would also widen an automatic forced recovery, and [a wider trigger has lost data](repeated-create-recovers-stale-founder.md). `shard recover --fenced` works.

**Test.** `test_create_finishes_after_a_power_loss_in_the_first_election` is expected to fail.
