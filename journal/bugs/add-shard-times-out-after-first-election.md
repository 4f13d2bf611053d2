# A power loss after the first election blocks a repeated `add-shard` (open)

**Found by** an independent tester (a model). The new nodes rebooted after the founder's election, and before a replica had its log. Each repetition timed out,
and named no remedy. No data is lost.

**Cause.** An elected founder [needs a second log](repeated-add-shard-recovers-stale-founder.md). The timeout is that fix's cost, and its message omitted the node's reason.

**Partial fix.** The message includes the reason, which names `shard recover`. That command finishes the founding. No wider automatic recovery was built, because one has lost data.

**Tests.** `test_add_shard_timeout_gives_the_reason_of_the_primary`. `test_create_finishes_after_a_power_loss_in_the_first_election[add-shard]` is expected to fail.
