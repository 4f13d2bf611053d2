# `shard recover` refuses a member that an earlier release has just added (partly open)

**Found by** an independent tester (a model). A primary of 0.2.0 replaced both replicas with upgraded nodes and was lost, and both rebooted.
`shard recover` refused each as replaced, although they had every write. In one run the nodes also said to empty their data directories. 0.2.0 alone accepts them.

**Cause.** The command and the node decide from the stored map. [Only a current primary](new-member-reports-removal.md) stores it as soon as a membership commits.

**Fix.** Before format version 3, a committed voter ignores the record in its own stored map, since a record of its removal would follow that removal in its log.
It then accepts `CLUSTER RECOVER`. Any newer record still counts: ignoring those was the first fix of that earlier bug, and lost writes.
A node advises emptying its directory only once the shard serves without it, and the command's error names this case.

**Test.** `test_member_that_a_version_2_primary_has_just_added_can_recover`.

**Open.** The command still refuses. It finds the running members, and those that `--fenced` is about, in the map, so with an outdated one it could discard a
running member without naming it. A newer record from another shard has no log index, and cannot be ordered against the membership. Starting 0.2.0 on the
new member's directory was tried, and the server did not start. `test_recover_accepts_a_member_that_a_version_2_primary_has_just_added` is expected to fail.
