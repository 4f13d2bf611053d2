# Concurrent `ZUNIONSTORE`s exceed the expected peak memory

**Found by** one run of `make faults`: `test_repeated_store_command_leaves_bounded_garbage` measured 162 MiB, and expects less than 160.

**Repeated** in 1 of 18 runs at full size on a loaded machine, with 161 MiB. The primary's peak RSS:

| Run | MiB |
|---|---|
| Full size, 18 runs | 140-161 |
| The same with 0.4.0, three runs | 151-157 |
| The size that CI runs, four runs | 130-140 |
| Full size, with jemalloc's `dirty_decay_ms` at 3,000, 1,000 and 0, three runs each | 141-144, 137-143, 131-134 |
| 1, 8, 32 and 96 clients, with 60 to 96 commands in total, one run each | 78, 141, 151, 137 |

**Cause.** The memory is bounded, since it grows neither with the clients nor during a run, but its sum is close to the test's limit. The idle process has 21 MiB, the data 9,
and the log and the replaced values reach 27 and 26. jemalloc keeps another 10 to 25 MiB of freed pages for 10 s, depending on timing. The rest was not attributed.

**Open.** A decay of 1 s would leave a margin. It was not adopted, because its page faults were not measured in the on-sale. The test's limit is unchanged, so `make faults` can fail
on it. There is no expected failure, because the peak depends on timing and is usually within the limit.
