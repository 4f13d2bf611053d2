# Alternatives on the request path

The patches are in `experiments/`. Three alternating runs of 1 s on an otherwise idle 32-vCPU VM, with
four shards measured at once on separate cores and one disk. All figures are thousands of operations.

| Load | Variant | Closed loop, per second | Fixed rate, per CPU-second | Checkout p99 there, ms |
|---|---|---|---|---|
| multiplexed, replicated, 600 | default | 870, 896, 924 | 328, 366, 437 | 11.9, 3.3, 2.7 |
| | link-time optimization | 944, 922, 964 | 347, 454, 428 | 7.4, 2.8, 2.9 |
| | jemalloc `thp:always` | 793, and twice over 1,000 | 359, 428, 334 | 7.2, 2.7, 2.6 |
| | `io-uring.patch` | 993, 823, 839 | 415, 426, 341 | 3.1, 3.0, 3.6 |
| pooled, replicated, 60 | default | 177, 159, 153 | 45, 47, 43 | 3.5, 1.8, 2.6 |
| | link-time optimization | 161, 161, 208 | 44, 46, 48 | 1.9, 1.8, 1.9 |
| | jemalloc `thp:always` | 147, 140, 165 | 49, 44, 48 | 1.7, 1.8, 1.8 |
| | `io-uring.patch` | 202, 188, 182 | 47, 50, 42 | 1.8, 1.8, 1.8 |
| multiplexed, fsync, 500 | default | 505, 579, 547 | 261, 300, 304 | 9.9, 3.6, 4.0 |
| | `io-uring.patch` | 576, 565, 475 | 295, 309, 280 | 9.7, 9.2, 4.9 |
| | `inline-sync.patch` | 444, 503, 428 | 335, 348, 350 | 22.3, 18.9, 7.2 |
| | `buffered-log.patch` | 579, 607, 599 | 348, 296, 301 | 5.7, 6.5, 7.1 |
| pooled, fsync, 50 | default | 146, 148, 131 | 34, 37, 35 | 3.1, 2.5, 2.9 |
| | `io-uring.patch` | 136, 150, 124 | 30, 34, 35 | 5.2, 2.9, 2.8 |
| | `inline-sync.patch` | 123, 143, 108 | 37, 36, 38 | 5.4, 4.7, 3.2 |
| | `buffered-log.patch` | 146, 130, 152 | 33, 36, 32 | 2.7, 2.9, 5.4 |
| | `clean-reads.patch` | 171, 197, 171 | 33, 35, 30 | 2.5, 2.0, 2.4 |

- **io_uring** batches the receives and sends of an iteration, and links each log write to its sync.
  Readiness still comes from epoll, and the log thread remains. It raised one closed loop by 18%, and
  gained nothing outside the noise at any fixed rate. That does not pay for a second I/O path.
- **Inline syncs** save 16% of the multiplexed CPU time, but the loop stops during each sync: capacity
  falls by 19% and p99 leaves the limit. The log thread stays.
- **Buffered I/O** has 9% more multiplexed closed-loop capacity and equal efficiency, with a higher
  median p99 there. Direct I/O stays, for the reasons in [durability.md](durability.md).
- **Releasing clean reads early** frees pooled connections sooner: 17% more closed-loop capacity and
  0.4 ms less p99, but no more operations per CPU-second, since replicas answer twice. A safe version
  needs a second release rule for every kind of write, so replies still wait for their whole batch.
- **Link-time optimization** gained 5% of multiplexed capacity here. Simultaneous runs
  (`benchmarks.paired`) did not confirm that: CPU time per operation was 0.994, 0.983 and 1.011 of the
  default's, and 0.988 under pipelined `SET`. The profile consists of cache misses and system calls, not
  of function calls. Linking the server took 38 s on 16 busy cores, and each test program would repeat
  much of that. Releases do not use it. It remains the CMake option `SLOTKV_LTO`.
- **Huge pages for the whole heap** were inconclusive, and their memory cost was not measured.
