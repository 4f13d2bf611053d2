# What requests wait for on separate machines

## The questions

One machine cannot answer these, because its processes share the cores, one disk and a network without delay.

1. The full on-sale had a checkout p99 of 254 ms, where an echo had 39 ms. What do the requests wait for, how much of that is slotkv's, and does
   the history stay correct when a host is lost at the peak? The 40 GB import needs the disks of 30 servers, and the load needs 16 proxies.
2. A machine served 31 to 43% as much among 120 as among 30. How much of that loss has an echo with the same traffic? That needs 120 small machines.
