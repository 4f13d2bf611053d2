# A restore had a write without an earlier one

**Found by** a code review and an independent tester (models).

- With one shard's clocks 0.4 s ahead, or one slow primary, a restore or a promotion had `sold` without the `hold` that its transaction had asserted.
- With an offset of 50 ms, which counts as correct, a restore had the later of one client's two plain writes without the earlier.

**Cause.** A participant that has only read gets the outcome of an abort, and its prepare may be released before that. The cut guessed from a
margin of 260 ms whether a prepare that it had not seen was in the past or the future. Plain writes were ordered only by the shard clocks.

**Fix.** Every outcome now waits until the participant's log proves the prepare: by the prepare itself, or by the application of the outcome.
That needs no new record, so it also holds for backups and nodes of 0.4.0.

For plain writes, a primary notes when each entry commits, which is between its request and its reply. The follower converts that to its own clock by
round trips, and a restore, like a position of the mirror, ends all shards at one such instant. A logical clock in requests would miss clients that use no proxy. Barriers
prove a cut only while no write commits between them, and a follower must not delay writes.

**Limit.** The conversion errs by up to half a round trip for each shard, and by a millisecond for entries that are read after a failover. It reorders
two writes only if that exceeds a commit plus the client's round trip. Streams of 0.4.0 have no commit times.
`ClockMappingTest.OneWayDelayToAShardKeepsTheOrderOfWrites` shows the first as an expected failure.

**Cost.** About 10 bytes for each entry, and two requests for each chunk. A shard whose clock is behind ends earlier, by the offset.

**Tests.** `CausalCutTest`, `CommitOrderTest` (random histories under wrong clocks), `tests/faults/test_restore_order.py`.
