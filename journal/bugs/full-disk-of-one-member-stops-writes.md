# One member's full disk stopped its shard's writes

**Found by** a tester (a model), as a regression against 0.4.0, with gaps of 1.2 to 1.7 s. Three agents on tmpfs repeated it with 1.6 s, where 0.4.0 had no gap of
150 ms. In the simulator, a primary with a long log stopped writes for 10 s.

**Cause.** The budget takes the space that checkpoints can free from the peak of the last two seconds, because logs shrink before their files are removed. That peak outlived
the arrival of another program's file. The member therefore claimed to be freeing space, so writers waited for it and it kept its leadership. With a long log the claim
lasted until the timeout of 10 s, although no checkpoint fitted.

**Fix, in part.** A loss that released files cannot explain resets the peak. A node whose reserve is gone and whose checkpoint does not fit counts as stalled at once.
All simulated gaps are below 300 ms. With one node on each host, the real runs had no gap of 150 ms.

**Still open.** If the member's checkpoints can regain the space, writers still wait for them. With three nodes on a host and values of 20 KB, gaps of 0.5 to 1.7 s remained
in seven of nine runs, on a machine with a load of over 100.

**Tried.** Not awaiting a member from such a loss until it has headroom again shortened most of those gaps, but one of 1.5 s remained. It also gave `OOM` in
`HostThatRestartsInTwoServersUnderWritesCatchesUp`, probably because a growing reserve looks like such a loss. It was removed.

**Cost.** If a quorum has no room for a checkpoint, writes that add data get `OOM` at once, instead of after 10 s.

**Tests.** `DiskBudgetTest.OneFullDiskWithShortLogsStopsNoWrites`, `OneFullDiskWithLongLogsStopsNoWrites` and `OneLowDiskStopsNoWrites`.

**Expected failure.** `OneFullDiskWithRoomForACheckpointStopsNoWrites` leaves room for one checkpoint and a quarter of `min-free-disk-space`. The gap is 2.4 s with one node on each
host and 7.7 s with six, at a disk latency of 20 ms. Without that latency it is 0.5 s. With all of `min-free-disk-space` left, it stays below 0.3 s.

**Also tried.** A member below its margin counted as low, so that nobody awaited it ([patch](../../experiments/low-disk-below-margin.patch)). The gap with six nodes fell below
300 ms, but that with one node stayed at 2.4 s. Ordinary writes reach the margin too: `OverwritesNeitherFillNorAreRefusedByThreeTimesTheData` and
`HostThatRestartsInTwoServersUnderWritesCatchesUp` failed for both shard counts, with `OOM` or moved primaries.
