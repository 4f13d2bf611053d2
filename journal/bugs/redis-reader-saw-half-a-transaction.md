# A reader of a Redis target saw part of a transaction

**Found by** a developer (a model), while fixing [the same on a standby](copy-of-a-standby-splits-transactions.md).

**Symptom.** `EXISTS` on a standalone Valkey target counted some of the 120 keys of one `MSET` of 12 MB.

**Cause.** The mirror ended a transaction of the target at the first slot boundary beyond 2 MiB.

**Fix.** A standalone target gets a position in one transaction, up to the 32 MiB that one slot had already.

**Cost.** The server serves no other client meanwhile. 32 MiB of small keys took 1.2 s, and 2 MiB took 0.2 s, so a position that needs several transactions anyway still gets small ones.
The server checks `maxmemory` only at the first write, so a transaction has at most a sixteenth of [the free memory](census-evicted-target-keys.md), or 2 MiB.

**Open for larger positions.** A transaction of any size would exceed `client-query-buffer-limit`, and from about 130 MiB a common `down-after-milliseconds` of 5 s, so that Sentinel would replace the primary. A refused key must not block the others.

**No fix exists for a cluster.** [The proof](copy-of-a-standby-splits-transactions.md) needs two servers, and `test_redis_cluster_shows_no_half_of_a_transaction` is the expected failure.

**Test.** `test_standalone_redis_shows_no_part_of_a_large_transaction`.
