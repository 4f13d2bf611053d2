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

The same comparison for the later build 34aa37e, with less noise:

| | 0.2.0 | 34aa37e |
|---|---|---|
| Server CPU µs per operation, direct | 20.8 (20.3-21.1) | 23.1 (22.3-23.5) |
| Through proxies | 14.2 (13.6-15.6) | 16.1 (16.0-16.7) |
| Checkout p99 in ms, direct | 4.3 (4.3-5.1) | 4.9 (4.5-5.4) |
| Through proxies | 8.0 (7.2-16.4) | 8.6 (8.3-9.6) |
| Stall in ms, killed primary | 10 (10-11) | 11 (10-13) |
| Silent primary | 200 (199-223) | 343 (322-358) |

Here the CPU ranges do not overlap: the fixes cost about 11%, and 13% through proxies. Which fixes cause it was not measured.

The same comparison for af4971b, which has all fixes:

| | 0.2.0 | af4971b |
|---|---|---|
| Server CPU µs per operation, direct | 20.4 (19.0-20.4) | 22.5 (20.8-24.0) |
| Through proxies | 15.0 (14.3-16.1) | 16.3 (14.7-16.8) |
| Checkout p99 in ms, direct | 4.1 (4.1-4.7) | 4.4 (4.2-14.8) |
| Through proxies | 7.7 (7.6-8.6) | 7.8 (7.1-9.5) |
| Disk bytes per operation, direct | 213 (212-217) | 215 (215-890) |
| Through proxies | 214 (212-262) | 359 (355-402) |
| Stall in ms, killed primary | 11 (9-13) | 11 (9-14) |
| Silent primary | 214 (197-222) | 345 (323-358) |

That is 10% more CPU time, and 9% through proxies, where the ranges overlap. The cause of the additional disk bytes was not measured.
