# PUBLISH restarted a transaction's timeout

**Found by** an independent tester (a model). With over 64 subscribed patterns, a transaction that alternated slow commands and `PUBLISH`
blocked the primary for over 20 s.

**Cause.** To let a pipeline yield while it counts receivers, `PUBLISH` read the clock into the field from which `execution-timeout-ms` counts.

**Fix.** It does so only outside transactions and scripts, which are timed as a whole.

**Test.** `test_publishing_does_not_restart_the_timeout_of_a_transaction`.
