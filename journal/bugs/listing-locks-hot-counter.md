# A listing in a cross-shard transaction stalled a hot counter

**Found by** a developer (a model) who measured the on-sale. `SCAN` and `RANDOMKEY` made the first key's shard the decider, so their checkout
locked the hot counter of another shard against all others for two commits.

**Fix.** If another shard has the hottest key, the listing runs in the prepare. `RANDOMKEY` locks its result. `SCAN` takes a `ListingLock` on its slots
and pattern, which the prepare stores as the read lock of a reserved name. So the record keeps its encoding, and waiters have an ordinary queue.

In the simulator, with listings in 5% of the checkouts, 10,700 checkouts/s fell to 4,200 before, and to 9,400 now.

**Rejected.** No lock, because `SCAN` is no snapshot: the checkout could get a count that includes an order which its `SCAN` lacks. Ordering
`RANDOMKEY` with all writes of its pipeline on that shard: two commits for each, so the proxy checks the drawn key afterwards.

**Wrong guess.** That a prepare can wait for the lock of its sample. The holder was often a later transaction of the same pipeline, which deadlocked for
100 ms. It now draws again for 20 ms first.

**Cost.** Writes of the scanned keys wait for two commits, which in a nearly empty shard are all that match. A pipeline's `SCAN` waits for its earlier writes on
that shard, and the later ones wait for it. Each write is compared with the shard's
listing locks. `RANDOMKEY` gets `TRYAGAIN` if later requests of its pipeline have written eight of its draws.

**Open.** `KEYS` and `DBSIZE` would lock the whole shard, and still pin the decider. So does a listing that covers an exported key, which the
decider may create or delete. `HotKeySketchTest.ProxiesSelectTheSameDeciderIfOnlyOneGetsListings` remains an expected failure for that.

**Tests.** `ListingsOfAnotherShardOverlapWithCheckoutsOnAHotCounter`, which was an expected failure, `HotCounterTest` and `RemoteListingTest`.
