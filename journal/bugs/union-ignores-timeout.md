# `SUNION` and `ZUNION` ignored the execution timeout beyond the element limit

**Found by** an independent tester (a model). A union of 2,000 operands with over 8,388,608 members blocked its node for minutes.

**Cause.** Past the limit, the visitor returned before it reported its work, but the loop scanned every remaining operand.

**Fix.** The visitor always reports, and the loop ends at the limit. `CONFIG GET` had a loop without a time check too, over its
patterns, and now reports its work.

**Tests.** `SizeLimitsTest.UnionEndsAtTheElementLimit`, and `test_requests_are_rolled_back_at_the_execution_timeout` in
`tests/integration/test_slow_commands.py`.
