# Balancing undid the evictions of hosts that were slow in turn

**Found by** a run on 30 noisy machines (by a model): 127 moves for a slow host, and 128 for balance.

**Cause.** A member's hold-off grows only with its own relapses. Where each host is slow now and then, each got its primaries back after 10 s, in time for its next eviction.

**Fix.** The slow periods of other hosts also count as evidence. A move for balance to a host that was slow waits `primary-balance-delay-ms`, doubled for each such period
of the last ten minutes, up to 64 times. A single slow host is treated as before, and a host that has not been slow gets primaries at once. `undrain` and `restart` do not wait
for such a move.

The first version had no bound on the imbalance. After an overloaded restart of 520 shards, the zones still had 254, 87 and 179 primaries after 35 s. So a primary does not wait
while its host has more than one plus 150% of the mean.

**Result.** Twelve simulated shards on six hosts, of which one is slow for 3 s of every 23 s:

| Order of the hosts | Evictions and moves for balance before | After |
|---|---|---|
| Random, 18 periods, five seeds | 32-41 and 21-33 | 29-34 and 4-10 |
| Fixed rotation, 12 periods | 29 and 17 | 43 and 4 |

So a fixed rotation gains nothing: the primaries gather on the host that was slow longest ago, which is the next one.

**Rejected, by reasoning.** Suspending all balancing would leave a restarted host without primaries for as long as the noise lasts. A longer hold-off would also withdraw
the replicas from their readers. Evicting only to hosts that were never slow would put all primaries on few hosts.

**Cost.** On noisy machines the primaries can stay uneven, up to that bound, for ten minutes. An evicted primary may still go to a host that is slow next, so evictions remain.
The separate machines were not measured again.

**Test.** `BalanceDoesNotUndoTheEvictionsOfHostsThatAreSlowInTurn` and `HostWithAllPrimariesDoesNotWaitForTheOthersRelapses`.

**Expected failure.** In `PrimariesStayOnceEveryHostHasBeenSlow`, the second rotation over three hosts causes five elections, as the first does.
