# The script timeout stopped BullMQ

**Found by** an independent tester (a model). 10,000 stalled jobs were never recovered, and trimming 60,000 completed jobs made
each new one run three times.

**Cause.** Both take one script, which rolled back after 100 ms. That limit, and its cap at a third of the election timeout,
predate the watchdog's busy signals.

**Fix.** A script may run for `execution-timeout-ms`, like a transaction.

**Cost.** A runaway script now blocks its server, with all of its shards, for 5 s instead of 100 ms.

**Tests.** `test_script_runs_until_the_execution_timeout_without_an_election`.
