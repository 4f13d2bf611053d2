# An import slept for the size of its source's clock step

**Found by** an independent tester (a model). The source's clock had been stepped back by an hour since its start, so it reported an uptime of -3,599 s. The import ignored `--timeout` and SIGINT.

**Cause.** The [wait for Sentinel](import-reads-deposed-standalone-primary.md) slept for 4 s less the uptime.

**Fix.** It polls the uptime, for at most 3 s of the CLI's monotonic clock.

**Cost.** Such a source delays each check by 3 s.

**Test.** `test_negative_uptime_does_not_stop_the_import`.
