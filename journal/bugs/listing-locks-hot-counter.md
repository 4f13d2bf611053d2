# A listing in a cross-shard transaction stalls a hot counter (open)

**Found by** a developer (a model) who measured the on-sale. `SCAN` and `RANDOMKEY` make the first key's shard the decider, so their checkout
locks the hot counter of another shard against all others for two commits.

**Failed attempt** (`experiments/listings-on-participants.patch`). If another shard had the hottest key, the listing ran in the prepare. `RANDOMKEY`
locked its result, and `SCAN` took a read lock on its slots and pattern. An independent tester (a model) found five regressions on real processes:

| Regression | Cause | Test |
|---|---|---|
| `RANDOMKEY` returned a key that a later request of its pipeline created | A migration put the listing on the decider, where nothing checked its order | `RandomKeyOmitsTheKeyOfALaterRequest` |
| Checkouts fell from 734/s to about 30/s if a `SCAN` covered their keys | Probably the prepare's own drain, which delayed it for 250 ms | `ScanThatCoversLockedKeysStallsNoCheckout` |
| `LOCKED` at once for a `COPY` or script on unlocked keys | The range lock also covered the copies of other shards' keys | `ScanRefusesNoCopyOfAnotherShardsKey` |
| `CROSSSLOT` during a migration | The pinned decider followed the hot key instead of the first key | `ScanFollowsItsFirstKeyAwayFromTheHotCounter` |
| `TRYAGAIN` for `RANDOMKEY` before a pipelined `DEL` of its only match | The proxy checks the order only after the draw | `RandomKeyPrecedesALaterDeletionOfItsOnlyMatch` |

The first four have small, untried fixes. The last follows from the design: to order `RANDOMKEY` with all writes of its pipeline on that shard costs
two commits for each, which is the stall that the change was to remove. A wrong answer and new refusals are worse than that stall, so the change was undone.

**Also rejected.** No lock, because `SCAN` is no snapshot: the checkout could get a count that includes an order which its `SCAN` lacks. A prepare that
waits for the lock of its sample: the holder was often a later transaction of the same pipeline, which deadlocked for 100 ms.

**Expected failures.** `ListingsOfAnotherShardOverlapWithCheckoutsOnAHotCounter` and `ProxiesSelectTheSameDeciderIfOnlyOneGetsListings`.
