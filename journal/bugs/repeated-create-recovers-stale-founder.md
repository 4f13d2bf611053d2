# A repeated `cluster create` recovered an outdated founder

**Found by** the tester (a model) of [an earlier fix](restarted-members-block-founding.md), which had widened the trigger. The founder of the only shard
died just after `create`, and later returned beside two empty nodes at the original addresses. Repeating `create` then discarded every write, with status 0.

**Cause.** `resume_foundings` took the planned record in the founder's stored map as proof that the shard had never served.

**Fix.** A founder with slots must also never have left term 1. No shard serves without an election, and the term is synced before it.

**Cost.** A founding that loses two logs after its first election needs `shard recover`.

**Test.** `test_create_does_not_recover_a_founder_that_has_been_elected`.
