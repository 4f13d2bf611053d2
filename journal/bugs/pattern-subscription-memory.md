# Pattern subscriptions exceeded their limit

**Found by** an independent tester (a model). They took 175 MiB at a limit of 128.

**Cause.** The index of the patterns by prefix was not charged.

**Fix.** Each pattern is charged for an entry of that index.

**Cost.** The limit holds about 30% fewer short patterns.

**Test.** `test_pattern_subscriptions_stay_within_their_limit` in `tests/faults/test_memory_limits.py`.
