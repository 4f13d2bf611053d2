# One judge for peers and one for the disk

## Problem

Each fix of [false elections](false-elections.md), [slow commands](slow-commands.md) and a
[slow disk](slow-primary-disk.md) put a timer in the class that showed the symptom. Leader and follower computed
silence separately, and four classes judged the disk. The health report counted a pause of the process as a stalled
write, and the protocol did not. Ten classes could modify one shared context, and no rule had a test without a shard.

## Design

- `ObserverClock` holds what a node knows of its own slowness: omitted pauses and the timeout extension.
- `FailureDetector` judges one peer, in either role. `DiskHealthMonitor` judges the disk for elections, leadership
  transfer, stepping down and the health report. Both read only that clock and their samples.
- `RaftNode` owns the log, the clocks and the messenger, and passes each component those that it uses.
- Follower progress is a variant. The flags had allowed entries to flow while a snapshot still waited for its last
  reply. Now the transfer ends first, and a probe follows at once.

The latency below which a disk never lags is now 50 ms, whatever `--disk-stall-timeout-ms` is. It was a twentieth of
that flag, which is the same by default.

## Cost

A leader checks its quorum, its commit progress and its clock rate at the heartbeat, so it steps down up to 100 ms
later. Followers do not wait for that when it is dead or silent. It samples its log once per iteration instead of twice.

Millions of instructions under Callgrind in the deterministic `SlowDiskTest.EquallySlowDisksChangeNoTerm`, including
the simulated network and disk. Cache misses were not measured, and each component holds up to six more references.

| `ReplicatedLog::` | Before | After |
|---|---|---|
| `set_time` | 2.8 | 2.6 |
| `run_timers` | 15.0 | 8.2 |
| `flush_output` | 87.5 | 88.9 |
| `get_next_wakeup` | 5.3 | 4.8 |

"Before" lacks the health report's observation of disk requests, which was then outside `ReplicatedLog`.

## Rejected without a measurement

- **Checking disk lag at the heartbeat.** It would add up to 100 ms to a stall of 570 ms that clients see.
- **Two commit timeouts, 3 s and 15 s,** in place of one that grows with the slowest recent commit. A low threshold
  lets one slow commit delay an error by 12 s, and a high one brings back step-downs on congested disks.
- **A fixed election jitter.** It would not grow with the timeout, which slow links need to avoid split votes.
