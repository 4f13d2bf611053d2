# A killed replacement could not be repeated

**Found by** an independent tester (a model). In format version 1, `replace-node` was killed between its promotion and its removal.
The shard kept four voters, and the repeated command said that the new node already belonged to it.

**Cause.** The command refused any voter as `--new`, so that a mistake cannot leave two voters.

**Fix.** It accepts one if the shard has more than three.

**Test.** `test_replace_node_resumes_after_the_promotion_in_version_1`.

**Open.** The next tester found that two concurrent repetitions with different `--old` now leave two voters in 3 of 36 runs, because only
format version 3 checks the count atomically. After an upgrade, `REPLACEMEMBER` refuses the voter (the test's second case, expected to fail).
