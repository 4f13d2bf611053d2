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

## Details as of 0.4.0: failover

`FailureDetector` in `src/health` judges each peer by its silence. The times are for the default settings.
slow-hosts.md covers members that answer slowly, and which member should be the primary.

| Event | Reaction |
|---|---|
| The link to the primary is reset | A pre-vote at once. It fails harmlessly if the other replica still hears the primary |
| The primary is silent for 300 to 350 ms | A pre-vote |
| A replica is silent for 450 ms | It is down, and leaves the map that clients see |
| The primary hears no quorum for 900 ms | It steps down at its next heartbeat and rolls back its uncommitted writes |
| Nothing commits for 3 s, and no replica is catching up or receiving the entry | The primary steps down, so that clients get an error |

Slowness that another primary would share changes nothing:

- Time in which a node did not run counts neither against its peers nor against its disk.
- A member whose event loop is late is not silent, because its watchdog thread sends busy signals. They stop after
  `--busy-timeout-ms`, or once the loop has been blocked for 2 s.
- For 5 s after a live primary was silent for half the election timeout, that timeout is at least 450 ms.
- Slow round trips raise all timeouts for silence. An overloaded machine raises the election timeout to at most
  650 ms, and adds up to 2 s to the others, until a second after the overload.
- After slow commits, the primary waits up to 15 s for the next one.

`--heartbeat-interval-ms 25 --election-timeout-ms 150` on all nodes replaces a silent primary within 200 ms. Use it only on dedicated
cores, because a stall of the primary's machine for 150 ms can then cause an election.

A new primary commits only once the other survivor has its log. If that replica needs a snapshot, the shard waits
for it. slow-hosts.md has the failover times.
