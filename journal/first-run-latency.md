# Tail latency on a fresh machine

One multiplexed `fsync` run in six had a checkout p99 of 5.6 to 7.4 ms at 280,000 to 370,000
operations/s. It was the first on its VM. We suspected first writes to disk blocks, segment prewriting,
checkpoints and page faults.

One profile had 7.5% of its samples in zeroing huge pages on the prefault thread, and a later one had
0.1%. The hypervisor backs guest memory at its first use. Populating one huge page takes 7 ms then, and
0.1 ms if an earlier process has used it. The benchmark confines each node to one core, where the event
loop waited for the prefault thread.

A test program woke one thread every 0.5 ms while another populated 40 such pages on the same core:

| Option | Longest wait, ms | Verdict |
|---|---|---|
| None | 6.8 | |
| Prefault at nice 19 | 6.7 | A weight alone gives no wake-up preemption |
| Prefault with `SCHED_IDLE` | 0.7 | Other processes could starve it while it holds the address space's lock |
| Small pages in 64 KiB steps | 0.3 (its pages were already backed) | A server without huge pages needs 10% (6-20) more user time |
| A 0.4 ms time slice for the waking thread, and prefault at nice 5 | 0.4 | Chosen |

The loop asks for a slice of 0.6 ms and the log thread for 0.2 ms. Kernels before 6.12 ignore that, and
were not measured.

To repeat a first run, another process first takes all the memory that is already backed. Checkout p99 in
ms, from three alternating runs on an idle VM:

| Memory | Operations/s | Before | Time slices alone |
|---|---|---|---|
| Used before (two runs before, three after) | 300,000 | 2.5-2.7 | 2.5-2.6 |
| Never used | 300,000 | 5.8, 6.1, 7.1, 3.1, 5.4, 6.6 | 3.7, 3.7, 4.0, 4.5, 3.5, 2.9 |
| Never used | 600,000 | 9.5, 10.5, 9.6 | 10.5, 8.5, 3.2 |

At 600,000 the loop needs more than half of the core, so we then gave the prefault threads nice 5. That was
measured only on a machine with a load average of 100: p99 was 10, 8 and 27 ms with both changes, against 17,
16 and 22 with neither. Whether a fresh machine meets the latency limit at that rate is not established.

## Each change by itself

On a shared VM that returns free memory to its host, every run is a first run. Checkout p99 in ms at 450,000
operations/s and default durability, in four alternating rounds. Other nodes disturbed the end of the last round.

| Build | p99 |
|---|---|
| `ac7e95e` | 8.8, 13.1, 13.6, 11.7 |
| `1e49513` | 4.9, 7.8, 6.9, 7.2 |
| Without the time slices | 12.9, 12.5, 11.1, 244 |
| Prefault threads at normal priority | 12.4, 14.7, 12.7, 10.4 |
| The second replica at most 1 ms behind | 4.2, 10.1, 6.9, 6.3 |
| No checkpoints | 13.3, 7.1, 7.0, 471 |

So both scheduler changes are needed there. This does not explain the
[lower peak](peer-comparison.md#the-release-measurement) on a VM that keeps its memory.
