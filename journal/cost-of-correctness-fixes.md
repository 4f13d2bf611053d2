# What the fixes of 0.3.0 cost

Builds 3ed6822 (0.2.0) and 7697a4a ran alternately, three times each, on one idle machine with 32 cores. The figures are the median (range) of
`benchmarks.density` with multiplexed clients, and of the medians of `benchmarks.failover --repeats 2`.

| | 0.2.0 | 7697a4a |
|---|---|---|
| Server CPU µs per operation, direct | 23.3 (21.6-27.8) | 24.2 (19.8-26.8) |
| Through proxies | 19.1 (13.8-19.8) | 19.3 (14.0-20.1) |
| Checkout p99 in ms, direct | 5.3 (4.7-6.7) | 5.3 (4.2-6.5) |
| Through proxies | 12.4 (8.2-29.4) | 14.3 (7.0-17.4) |
| Stall in ms, killed primary | 11 (10-12) | 14 (11-15) |
| Silent primary | 209 (202-214) | 347 (343-349) |

Only the last row differs by more than the runs do. The default election timeout rose by 120 ms.
