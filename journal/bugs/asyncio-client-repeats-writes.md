# redis.asyncio repeats writes in a migration

**Found by** an independent tester (a model). The fault is in the library: at every fifth `MOVED` it closes all its connections, and the
tasks that were using them resend.

**Attempt.** The manual and the client test set `reinitialize_steps=0`, which ended the duplicates. The test then failed with an
`IndexError`. redis-py 7.4 keeps a known node's role when it reloads the map, and indexes its list of primaries. Without an early reload,
a `MOVED` demotes the first primary in that list, and two failovers empty it. The setting was removed, and docs/guide/clients.md describes both.

**Test.** `tests/clients/test_repeated_writes.py`, which is expected to fail.
