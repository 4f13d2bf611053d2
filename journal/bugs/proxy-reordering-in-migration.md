# The proxy reordered a pipeline during a migration

**Found by** an independent tester (a model). A script overwrote a later `SET` in 60 of 60 migrations.

**Cause.** The source refused the first request after the target had run the second. The retry checked only the map.

**Fix.** A request is never sent where a later one has run, and gets `TRYAGAIN`. Primaries announce their migrations, so that
later requests for the target wait instead. [proxy-order.md](../proxy-order.md) has the cost.

**Test.** `RequestIsNotRetriedWhereALaterOneHasRun` and `AnnouncedMigrationFailsNoRequestAndKeepsTheOrder` in
`tests/unit/proxy/request_order_test.cpp`.
