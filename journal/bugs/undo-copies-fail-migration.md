# Undo copies of small effects failed a migration

**Found by** an independent tester (a model). Beside `EXPIRE` and `PERSIST` of one string, or `HSET` and `HDEL` of a small hash, a migration
of 5 MB used up the import budget, and its target reached 1.7 GB. The enlarged chunks of `pooled-writers-fail-migration.md` made it likelier.

**Cause.** The target applied each chunk at once. An effect of a few bytes can keep a copy of its whole entry until it commits.

**Fix.** `ChunkStager` measures the undo records and the dropped data of every 32 effects. At half of the free staging limit,
it waits for a commit, also inside a chunk. A control record holds the offset, so a new primary continues there. Later chunks wait in the session.

**Cost.** A control record in format 3, and the target decodes each effect twice. A target of an earlier format version can wait only between
chunks, because a primary of an earlier release would ignore the offset. It gets no enlarged chunks, so until its upgrade is finished, large undo
copies or many writers can fail a migration as they do in 0.2.0.

**Tests.** `UndoCopyTest`. [Earlier formats remain open](undo-copies-in-earlier-formats.md).

The first version also stopped at 64 MiB. Its tester (a model) showed that with syncs of 45 ms, one pipelining client then outran the target, and
starved that job and younger ones. `LargeBudgetSplitsNoChunk` covers that. Little free budget can still have that effect, and the
oldest job gets the limit first: `CopyThatNearlyFillsTheBudgetFinishesBesideAWriter` is expected to fail. Left to try: count undo bytes as the
writer's backlog on the source, and share the limit between jobs.

A developer (a model) judged these from the code, and built none:

| Option | Why not |
|---|---|
| Share the limit between jobs | The stuck job also fills the window that its source's jobs for that target share. If it nearly fills the budget, later jobs wait for its reservation anyway. Equal shares could starve two jobs that now finish in turn |
| A lowest limit, whatever is free | The target would exceed its import budget again, which is how 0.2.0 finished |
| Count undo bytes on the source | Only heavy writers wait, so the classification of every write would change |
| Fail a job whose backlog grows | It would also fail migrations that finish after a burst of writes |
