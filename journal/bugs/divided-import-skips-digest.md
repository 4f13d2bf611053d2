# A divided import job skipped its digest

**Found by** an independent tester (a model). A migration gave the destination of `--to-shard` one slot of an open job. While the job waited for
the others, a second run published that slot, and the job overwrote it.

**Cause.** The CLI sent the digest of one owner. If that was the foreign one, it matched the pull, and nobody compared the local slots.

**Fix.** A job with a digest rolls back unless one shard owns all of its slots. The CLI repeats it for each owner.

**Test.** `test_job_whose_slots_were_divided_revives_nothing`.
