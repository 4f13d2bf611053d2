# Concurrent large requests livelocked the primary

**Found by** an independent tester (a model). After 100 clients had each sent one `MGET` of 40,000 keys, the primary served nothing
for minutes. No election started, and every health check passed.

**Cause.** An iteration of over 125 ms makes the shard time unconfirmed, and requests wait for a new sample. They woke on a timer, and
one window parsed up to 96 of them. That iteration was again too long, so the sample was discarded.

**Fix.**

- After an iteration whose requests took 50 ms, no request is parsed until the time is confirmed, for at most 500 ms. A wait event
  for the parked requests would not be enough: slow requests that need no shard time, such as `SCRIPT LOAD`, starve the clock too.
- A window ends at 1 MiB of requests. Before, it parsed 96 large requests to run one.
- A primary that has made all writes wait for 3 s, for any reason that the log knows, reports that. `/readyz` and `cluster check` fail.

**Cost.** After a slow request, `PING` and other local commands wait for a round trip to a replica, or 500 ms without one. That
limit was [removed later](clock-wait-with-busy-replicas.md).

**Tests.** `test_concurrent_requests_that_are_slow_to_parse_are_all_answered` in `tests/integration/test_slow_commands.py`,
`FairnessTest.WriteRunsBetweenLocalRequestsThatInterruptTheShardClock` and
`HealthMonitorTest.PrimaryThatMakesAllWritesWaitIsNotReady`.
