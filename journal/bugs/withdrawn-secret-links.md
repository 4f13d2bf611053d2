# Links of a withdrawn cluster secret stayed open for minutes

**Found by** an independent reviewer (a model) of the journal. A process closed one every 2 s, so the holder of a leaked secret stayed
trusted for 12 minutes on a node with 360 links.

**Cause.** The pace protects a shard from losing two replication links at once, but applied to all links.

**Fix.** Every 2 s a quarter of them is closed, those for replication last. 360 take 42 s, and the last seven still go one by one.

**Test.** `PeerTransportTest.ClosesAQuarterOfTheLinksOfAWithdrawnSecretAtATime`.

A node still keeps the client connections of a removed password until `CLIENT KILL`, as documented and as in Valkey.
