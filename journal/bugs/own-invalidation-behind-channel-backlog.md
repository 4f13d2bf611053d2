# Other clients' invalidations delayed that of a client's own write

**Found by** an independent tester (a model). While other clients of a proxy got many `BCAST` invalidations, 4 to 61% of node-redis's
reads after a write returned the old value.

**Cause.** A proxy's tracking clients share one channel to a node. When its window of 256 KiB was used up, or the link had 512 KiB of
unsent output, the write's reply overtook the invalidation on its own circuit.

**Fix.** The window can only be used up if over 192 KiB arrive on the channel between a request and its reply. The proxy then invalidates
the written keys itself. A node lets a channel fill its link to 8 MiB, so that replies wait first. Holding the replies behind the channel
was rejected, because one client's invalidations would slow the writes of all.

**Cost.** During such a backlog, a write can invalidate a key that it leaves unchanged, and a script invalidates all keys.

**Test.** `OwnWriteTest.InvalidationDoesNotAwaitThoseOfOtherClients`. The limit of the link has no test.
