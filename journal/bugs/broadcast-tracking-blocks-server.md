# One write beside many BCAST clients took gigabytes

**Found by** an independent tester (a model).

**Symptoms.** An `MSET` of 15,000 keys beside 2,000 `BCAST` clients took 1.9 GiB, and stopped the server for up to 18 s.

**Cause.** Each client could have 1 MiB of pending invalidations, and nothing added them up. Each key visited each client.

**Fix.** Beyond 8 MiB for all clients, one invalidation of all keys replaces those of a client with over 1 KiB. Later keys skip that client.

**Cost.** Such clients clear their whole caches.

**Tests.** `FanOutTest.PendingInvalidationsOfAllClientsAreBounded`.
