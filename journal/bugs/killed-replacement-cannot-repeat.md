# A killed replacement could not be repeated

**Found by** an independent tester (a model). In format version 1, `replace-node` was killed between its promotion and its removal.
The shard kept four voters, and the repeated command said that the new node already belonged to it.

**Cause.** The command refused any voter as `--new`, so that a mistake cannot leave two voters.

**Fix.** It accepts one if the shard has more than three.

**Test.** `test_replace_node_resumes_after_the_promotion_in_version_1`.

The next tester found two faults of that fix:

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After an upgrade, the repetition timed out | `REPLACEMEMBER` refuses a voter | If both nodes are voters, the command only removes the old one, in every format | The test's second case |
| Two repetitions with different `--old` left two voters in 3 of 36 runs | Only format version 3 checks the count atomically | The command [locks](concurrent-add-shard.md) an older primary, waits for its log to commit, counts the voters and removes. The other command then fails at once | `test_concurrently_resumed_replacements_keep_three_voters_in_version_1`, `test_removal_in_version_1_waits_for_the_lock_of_another_command` |

The lock was at first on the primary alone, which [a failover bypassed](removal-lock-ends-at-failover.md).
