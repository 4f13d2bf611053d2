# An import's commit suppressed the `expired` events of served keys

**Found by** an independent tester (a model), by reading. A unit test confirmed it.

**Cause.** A commit announces the served keys that have expired, and then suppresses all earlier deadlines of its slots, which belong
to imported keys that were never visible. It stopped announcing at 128 MiB of log data, and suppressed the rest too.

**Fix.** It then suppresses nothing.

**Cost.** In that case an imported key that expired while it was staged is announced too.

**Test.** `ImportTest.PublicationSuppressesNoExpiryOfABacklogThatExceedsItsEntry`.
