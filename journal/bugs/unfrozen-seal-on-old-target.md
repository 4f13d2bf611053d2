# Ruled out: a target of 0.4.0 and a deferred chunk after a seal

**Found by** an independent tester (a model), as a lead from reading the code.

**Suspicion.** Sources now send chunks after an unfrozen seal. Only this release calls `revoke_seal` before it stages a deferred chunk. A target of 0.4.0
might therefore stay prepared with part of a later chunk, or abort a prepared job, which ends the process.

**Why it cannot happen.** A prepared job has no deferred chunk, in either release. `DeferredChunks::append_chunk` removes the seal of the preceding chunk, so only the
last deferred chunk can prepare the job, and a chunk bypasses the queue only while that is empty. Any later chunk revokes the seal on arrival, before it is deferred.

**Check.** With that call replaced by an assertion that the job is not prepared, the 200 transfer tests and 110 simulator seeds passed. No process of 0.4.0 was run for this.
