# Flat tails and a bounded resident set

Old and new were alternated three times on an idle machine with `benchmarks/stalls.py` and
`benchmarks/interference.py`. Figures are medians (ranges). Both changes below were in the new build,
but the stall benchmark's commit sends too few requests to be paced, and the on-sale's jobs are too
small to be prepared.

## Committing an import into populated slots

A million keys into a million stalled writes for 186 ms (180-199). Merging lazily after the publication
was rejected by reasoning: an exact `DBSIZE`, or one hot slot, would stall instead. Each member now
builds the merged table beforehand, and the stall is 15 ms (12-15). The cost is a `COMMIT` of 1.0 s
instead of 0.19 s, a third of which is a margin for slower replicas.

The first sketch assumed a logged preparation step. None is needed: the merged table is a cache that
any node may build or discard, and the job's record already tells replicas when to start. The property
test advances it by different amounts on the primary and the replica. Losing entries go into tables of
their own, so that a `REPLACE` of every key is no slower to publish.

## Pacing

A checkout queues behind the transfer data in the log. With a sixteenth as much in flight on a busy
shard, p99 during transfers fell from 14.1 ms (10.8-21.5) to 6.1 ms (5.0-11.6). The ratio to p99 without
transfers went from 2.33 (1.04-4.73) to 1.60 (1.47-1.77). The ranges overlap, the runs last only 2 s, and
the target of 1.5 is missed. Six migrations finished per run instead of seven. Checkpoints and segment
preparation are not paced.

The migration rate was never limited by the code as the loaded machine suggested: 1.67 million keys/s
before and 1.64 after. An import of 100-byte values into populated slots ran at 711,000 keys/s
(684,000-746,000) before and 539,000 (447,000-604,000) after. The cause is not known.

## Fragmentation

Counting free blocks alone would refuse writes on a node that is 90% empty, so entries are moved, and
counting covers only what cannot move. A busy primary always has undo records that point to entries.
A relocation therefore joins the newest unconfirmed batch as an ordinary exchange, and is undone with it.

With compaction alone, `benchmarks/fragmentation.py` showed an RSS of 266, 276, 320 and 484 MiB for
240 MiB of data. The last phase was a surprise: freed 20 KB values stayed resident in jemalloc while
slabs grew. Discarding their pages, with two jemalloc options, gave 266, 287, 322 and 361 MiB. These are
single runs on a loaded machine. The version without compaction was not measured.

## Open

- Rolling back 333 MB stalls writes for 23 ms (21-24), and a mass expiry with `DBSIZE` for 22 ms (22-24).
- A `COMMIT` that pulls populated slots still merges in one step.
