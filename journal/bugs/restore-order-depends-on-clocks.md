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

**Limit.** The conversion errs by up to half a round trip for each shard. It reorders
two writes only if that exceeds a commit plus the client's round trip. Streams of 0.4.0 have no commit times.
`ClockMappingTest.OneWayDelayToAShardKeepsTheOrderOfWrites` shows the first as an expected failure.

**No exact fix exists while a follower delays no write.** Let two shards each commit a write every δ, for clients that connect directly and so carry nothing from one shard to the other.
Shift all of one shard's events by s, with its clocks, and change the delays of its links by s in one direction and by -s in the other. While s is below the one-way delay d, this is a valid
execution in which every node and the tool observe the same. For any cut inside the busy period, take a write that it has on one shard and the first that it lacks on the other. If δ plus
a write's latency is below d, one of the two shifts makes the lacking write precede the other's request, and one client may have sent both. So a tool either restores nothing from
that period or can be wrong. Only a pause of all shards excludes the shift, as in an ordinary backup, and it lasts a round trip.

A cut could still move back to a gap between writes that exceeds the uncertainty. A model with twelve shards and Poisson commits gives the median distance, over 200 cuts:

| Commits per second | Round trip 0.2 ms | 2 ms | 20 ms |
|---|---|---|---|
| 100 | 0 | 0 | 7 ms |
| 1,000 | 0 | 0.6 ms | Over 5 s |
| 10,000 | 0.1 ms | Over 5 s | Over 5 s |

Under load it finds a gap only where the error is already below a commit's latency. On an idle cluster it would work, and would drop acknowledged writes from before the chosen time. It was not built.

**The proof does not cover failovers**, as a review by a developer (a model) found. A new primary estimated the commit times of its predecessor's entries from their shard times and its
own shard clock at the time of the read. Any correction of that clock in between displaced them: after one of 8 ms, 22 of 25 restores were wrong. While changes are retained, a replica now notes when
each entry arrives, which for a prompt replica is between the request and the reply. It subtracts the delay that its shard clock shows beyond a millisecond. That costs it a clock read for each
request and a map node for each entry. The estimate remains for an entry that has arrived during a pause or before a restart, and a lagging replica errs by up to 2 ms plus its round trip.
Exact times for those would have to be in the log, and its header has no space for them. The tests are `CommitTimeOnANewPrimaryDoesNotDependOnItsShardClock` and `ChangeHistoryTest`.

`CommitTimeOnARestartedPrimaryDoesNotDependOnItsShardClock` is the expected failure for the rest.
[One attempt](../../experiments/commit-times-after-restart.patch) estimated the times of replayed entries at the member's first receipt, instead of at the read. In the simulator, with a correction of 40 ms after the
restart, the error fell from 41 ms to 1.5 ms. With that correction before the restart it was 42 ms, against 1.4 ms without a restart. So it was not merged.

Commit times in the log would not remove all of it. They are readings of the former primary's
monotonic clock, which a follower can convert only if it has sampled that process. Suppose that it has not, as while it was stopped, that the primary is dead, and that the other members have restarted. Then only wall clocks link the entry
to the present. Shifting the shard's events and its wall clocks of that time by less than their tolerance changes no stored byte, and reverses the order. For a follower that has sampled the former primary,
the log could give exact times. That needs a process ID and a time in each retained entry and mark, and a `ClockMapping` for each process. It was not built, so that part is open and untried.

The proof also assumes direct connections. A proxy could order its own clients' writes with a logical clock in every request and entry, but not those of a client that uses two proxies.

**Cost.** About 10 bytes for each entry, and two requests for each chunk. A shard whose clock is behind ends earlier, by the offset.

**Tests.** `CausalCutTest`, `CommitOrderTest` (random histories under wrong clocks), `tests/faults/test_restore_order.py`.
