# Concurrent library changes were all acknowledged

**Found by** an independent tester (a model). Two primaries acknowledged different libraries of one name without `REPLACE`, 50 of 50 times,
so one was lost. Concurrent loads also exceeded the size limit together, or defined one function name twice.

**Cause.** Each node validated a change against its own catalog, and the last writer won.

**Fix.** A change of libraries or settings passes a compare-and-set on the *sequencer*, the shard with the lowest ID, before the other shards
store it. The precondition is the digest of the libraries and settings against which it was validated, which every shard must have reported.
After a conflict the node validates again, without compiling. The sequencer has no state of its own, so nothing moves when it changes: it
refuses a request that assumes another set of shards, and retires only once another shard has its digest.

**Cost.** A change takes two more sequential quorum rounds. A node runs its changes one at a time. A proxy's load of an unchanged library
takes a commit on every shard. While any shard has format 4, changes skip the sequencer.

**Test.** `CatalogOrderTest`, `test_concurrent_libraries_at_the_size_limit_stay_restorable`.
