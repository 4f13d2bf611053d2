# A large slot exceeded a Redis target's client limits

**Found by** an independent tester (a model).

**Symptom.** With 20 MB in one slot and `maxmemory-clients` of 13 MB, Valkey evicted the connection at each attempt, and received no key.

**Cause.** A slot's transaction had up to 32 MiB, and only an error reply divided it.

**Fix.** A transaction ends after a quarter of the primary's `maxmemory-clients` or `client-query-buffer-limit`. The connection sets `CLIENT NO-EVICT`, for a single larger key.

**Cost.** Readers of such a target see a larger change of one slot in parts. A key above `maxmemory-clients` can evict their connections.

**Test.** `test_slot_above_a_client_limit_is_copied`.
