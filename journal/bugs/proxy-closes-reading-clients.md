# The proxy closed clients that pipelined large reads before a write

**Found by** a tester (a model) of the limit on stored replies. Hundreds of connections each sent megabytes of reads and then a write. At
`max-output-memory` the proxy closed some, although they read at once. 0.4.0 served them, and exceeded the limit.

**Cause.** Each circuit delivers 256 KiB without credit. The proxy frees such replies by repeating their reads, which any later write prevented.

**Fix.** A write prevents that only on its own shard, unless a slot has left the read's shard. And a write or cross-shard request is not sent while the
replies before it are expected to exceed the connection's share of half of the limit. The estimate is a moving average of its replies, and 64 KiB
before the first.

**Rejected.** Sparing clients that read: their replies can wait behind a stalled shard, so nothing would bound the memory. A smaller window: it changes
the link protocol, and gains only a constant factor. Forgetting the average after each pipeline: a round trip for every batch of a closed loop.

**Cost.** One round trip for such a write, also in the first pipeline of a new connection if the proxy has hundreds.

**Open.** If hundreds of connections with a history of small replies all begin such pipelines within one round trip, the reads on the written
shards are kept, at 256 KiB for each connection and shard.

**Tests.** `ReadsBeforeWritesTest`. Both fail without the fix.

The open case is the expected failure `UnexpectedlyLargeReadsBeforeAWriteOnTheirShardCloseNoClient`.
