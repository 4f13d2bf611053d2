# A client read its cache behind its own write

**Found by** an independent tester (a model). With node-redis's cache, 5 to 49% of the reads after a write returned the old value.

**Cause.** A node's commit step released replies without invalidations, and an invalidation waited behind all later requests of
its connection. A participant of a cross-shard write invalidated only after its own commit.

**Fix.** The commit step sends invalidations, a proxy's before the replies. A node also sends a copy ahead of the held replies
that follow a write. A proxy attaches an invalidation to the reply of each write of that key, and invalidates the key itself if
another node may track it: a participant, a replica or a former primary. Invalidating every written key in the proxy was rejected,
because it sends pushes that Valkey does not and misses a script's undeclared keys.

**Cost.** Some invalidations arrive twice, and a tracking client's requests each take a set of key hashes.

**Tests.** `OwnWriteTest` in `tests/unit/proxy/tracking_test.cpp`.
