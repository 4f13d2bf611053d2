# `shard recover` refuses a member that an earlier release has just added (open)

**Found by** an independent tester (a model). A primary of 0.2.0 replaced both replicas with upgraded nodes and was lost, and both rebooted.
`shard recover` refused each as replaced, although they had every write. 0.2.0 alone accepts them.

**Cause.** The command and the node decide from the stored map. [Only a current primary](bug-new-member-reports-removal.md) stores it as soon as a membership commits.

**Not fixed.** A shard's record has no log index, so it cannot be ordered against a membership of the same term. Ignoring such a record was the first fix of
that earlier bug, and lost writes. Starting 0.2.0 on the new member's directory was tried as a way around it, and the server did not start.

**Test.** `test_recover_accepts_a_member_that_a_version_2_primary_has_just_added` is expected to fail.
