# Shard clock

One node's wrong clocks must neither expire holds early nor keep them alive. The first design let the
primary's monotonic clock drive the shard time, and steered it by up to 5% toward the median of the wall clocks.
That survived one wrong wall clock, but trusted every monotonic clock, and a time daemon slews by 8.3%.

The table shows how late a 45 s hold ended after a fault of the primary's clocks. Each figure is one run on real
processes with `tests/harness/clock_faults.cpp`, on a loaded machine.

| Fault | First design | Two witnesses |
|---|---|---|
| Both clocks 8.3% fast | -1,269 ms | 7 ms |
| The same, one member down | -3,200 ms | 3 ms |
| Both 8.3% slow | 194 ms | 5 ms |
| The same, one member down | 4,073 ms | 4,076 ms |
| Both frozen | Still held 7 s later | 12 ms |
| Both step an hour back | The node crashed | 1 ms |
| Both jump an hour | The primary was deposed | 5 ms |
| A replica's wall clock is 10 s behind, at 80 ms delay: its last read that saw the key began | 27 ms after the deadline | 48 ms before |
| The same with both clocks frozen | 161 ms after | 42 ms before |

## Options

Only the chosen ones were built; the others were rejected by argument.

| Option | Outcome |
|---|---|
| Steer faster | Any limit fails at some rate, and a jump is used before the next heartbeat. Now a correction is immediate, and the time stands still while it is ahead |
| A lease: run at most one heartbeat past the last confirmed time | A jump uses the whole lease, which is 100 ms plus a round trip. Now a gap advances the time by nothing until it is confirmed |
| Confirm the time of every batch | A round trip before each batch |
| Call a step real if both local clocks show it | Both can jump together |
| Leave the primary role during a gap | It would end import sessions after every slow command. Requests wait in admission instead |
| Hand over whenever a clock is wrong | A failover for a fault that has no effect. Only a clock too slow to time heartbeats causes one |
| `CLOCK_MONOTONIC_RAW` instead of `CLOCK_BOOTTIME` | Chosen. A daemon's slew becomes a fault of the wall clock alone, which even two members outvote. It omits suspension, so a jump of a correct wall clock is a gap too |
| Continue a frozen clock on the tick counter | Chosen, because every timer of the process needs it. If the kernel's ticks stop too, the replicas' replies trigger heartbeats until the primary hands over |
| A replica bounds the delay with its barriers' round trips | A replica without barriers has no bound. An echo in the heartbeat needs no message |

## What cannot be decided

With two members, "both clocks of A run slow" looks exactly like "both clocks of B run fast". The slower node
counts, because a late hold is the smaller harm. A verdict reached while the third member was up still holds.

If one of the two has also restarted, its only evidence is a wall clock. The other's count then wins if it has no
gap, and no rate below twice the true one explains its lead. Letting it always win expired keys up to 347 ms
early in 11 of 500 seeds. Otherwise the earlier wall clock
counts if they agree within 500 ms, and else the shard waits for the third member.

## Wrong guesses

| Guess | Evidence | Now |
|---|---|---|
| A replica that has heard from a primary knows the time | In 1 of 6,000 seeds a primary lagged by over a second, and in 1 of 3,000 a restarted replica returned an expired hold after a delayed heartbeat | Only a round trip counts |
| A replica can be confirmed when its lag is under 100 ms | At a round trip of 140 ms, five reads of a hold took five barriers. A confirmed replica took a growing delay for a slowed primary | The echo bounds the time at any delay |
| A sample is fresh when it has just been read | In 2 of 51,000 seeds a paused leader set its clock from two old replies | Its request must follow the last gap |
| Of two clocks within 500 ms, the earlier one is as good as a median | Holds were 26 to 52 ms late while a member was down, which was first blamed on the machines | No correction between the two |
| A primary without replies steps down before it drifts far | One stayed in office for 1.8 s at 1.5 times the rate, got 880 ms ahead, and passed that to another shard in a handoff | Its time stops 250 ms after the last sample |
| A new primary's count outside its bounds is worthless | One that was a few milliseconds outside was replaced by a wall clock 139 ms behind | It is discarded only beyond 50 ms |
| A version 1 primary's report and the local wall clock can stand in for an echo | A replica whose clocks had both jumped confirmed itself, and moved the shard by an hour | The wall clock raises only the bound for reads |
| A replica can measure its rate against the reports that arrive | With loops blocked for 600 ms at a time, a correct clock was judged to run at 0.517 | It uses echoes, and allows for their round trips |
| The wall clock may also end a replica's read timeout | A wall clock step made the replica refuse `CLUSTER FAILOVER` | Monotonic only |
| Only the shard time suffers from a jump | Every peer link looked idle and closed, which deposed the primary. Import leases would end too | Both omit gaps |

A shard's first entries do not use the founder's wall clock. The time never goes backward, so a founder that
was an hour ahead would need 20 hours to slew back.

## Later seeds

Three of seeds 7,000,000 to 7,009,999 failed on 3340487, and two of about 12,000 with forced clock faults. A trace of
every sample showed a different cause for each. No tolerance was widened.

| Seed | Faults | Cause | Now |
|---|---|---|---|
| 7003017 | A replica's slow clock was repaired, but still judged faulty. Then both clocks of the primary jumped | The verdict let the primary confirm its own jump, and keys expired early | After a gap, that witness must have counted half of it |
| 7002168 | A primary with both clocks 50% fast was isolated for 319 ms on a network that reorders | A reply that later ones had overtaken renewed the confirmation for another 250 ms: 148 ms ahead. We had guessed at a round trip that spans the isolation | Such a reply is no sample |
| 7003319 | A shard of format version 1, two members paused, and the wall clock of the third 3 s behind | A replica took a heartbeat that had waited through its pause for the present time, and then witnessed that: 972 ms behind. We had first changed the primary's side | A version 1 report lowers the count only if reports still do so 125 ms later |
| 8004492 | One replica's wall clock was corrected 23 ms before the other's jumped 3 s ahead | The first one's last sample still counted, so the median moved and keys expired early | A step beyond both local clocks needs the samples A, B, A, each requested after the one before |
| 7005559 | A primary 50% fast, one replica paused, and the other cut off | The replica raised its count to the primary's extrapolation, and then witnessed it: 102 ms ahead | A count follows echoes, whose bounds include the true time during a standstill |
| 422, on a later build | A new primary 50% fast, one restarted witness, and one request delayed by 269 ms | Prompt samples disputed its count, but the bounds of the delayed one included it: 404 ms ahead | That one had been overtaken. See also 9405784 |
| 8200337, on a later build | A leader 50% fast, with one witness on a delayed link | The witness stayed unsynchronized, so each sample reset its count to the leader's, and keys expired early | It is reset only if it is ahead |
| 9202237, on a later build | A spare with frozen clocks joined a shard in which another wall clock was frozen | The simulator exceeded its fault model of one such member | Spares get clock faults only in runs with a single fault |
| 9403740, on 6cb14ac | Format version 1, one member down, and the other paused with its wall clock 3 s behind | Its reported shard time omits the pause, but served as its count: 400 ms behind | An unsynchronized version 1 member has no count |
| 9405784, on 6cb14ac | A paused leader's monotonic clock ran 50% fast, and its only witness stalled before it replied | A round trip of 812 ms confirmed a count that was 585 ms ahead | An unconfirmed leader takes a sample of over 50 ms only if a later round trip is slow too |

## Details as of 0.4.0: shard clock

Time needs two witnesses. Each member has a *count*: the last time that a majority confirmed, plus what
`CLOCK_MONOTONIC_RAW`, which no time daemon slews, has measured since. It reports that count and its wall clock in each
heartbeat reply. The shard time follows the primary's monotonic clock, under three rules:

1. It stays at the median of the members' wall clocks. With two members, it stays between their wall clocks, and no later
   than the earlier count.
2. If only two wall clocks answer and they are over 80 ms apart, the primary waits and says why, unless exactly one is
   refuted. That one lies before a time already confirmed, or its own node's count agrees with the other clock.
3. A new primary, or one that sees over 125 ms (1.25 heartbeat intervals, if longer) between two clock
   readings, runs no request until a later round trip has applied rules 1 and 2. Only another node can tell a
   pause from a clock step. After 250 ms without a reply, it likewise waits for the next one.

No confirmed time moves a count over 50 ms from its own wall clock, unless that clock is over 200 ms wrong.

A reply bounds a clock only to within its round trip, so delay causes no correction. For rule 3, a round trip of
over 50 ms counts only if a further one to the same member is slow too. Two replicas move the time beyond both clocks of the primary only
after alternating replies have shown that they are ahead at the same time.

| Situation | Behaviour |
|---|---|
| The time is ahead of the wall clocks | It never goes backward. It stands still for up to 500 ms, or else runs 5% slow |
| A monotonic clock freezes or steps backward | The process continues on the kernel's tick counter |
| A monotonic clock is over 2% off for 3 s (longer at round trips above 40 ms), by a majority of wall clocks | The node logs it, and the wall clocks correct its time faster. A primary below 60% of the true rate transfers leadership |
| A member asks for a pre-vote, or its wall clock gains 250 ms on the primary's count | The primary runs and acknowledges nothing for a round trip. If its clocks have missed a pause, it steps down. With uncommitted writes it starts an election at once, and replaces them if it wins |
| The primary waits under rule 2 | It tells the replicas, whose time then follows its reports. Their reads of keys with a deadline wait too |
| A sole voter | It follows its count, and after a gap the earlier of its two clocks. A single learner that disagrees adopts that time |
