# The shared servers on separate machines

## The questions

On one 32-core machine, 120 shards through proxies have a checkout p99 of 195 to 274 ms with 18 logs on one virtual disk, and 19 ms on
tmpfs. That machine also cannot drop unsynced writes, or hold the customer's 40 GB import three times.

1. With separate disks, a real network and real power loss, does the whole brief hold, and on how few machines?
2. Does a machine serve as much among 1,000 as among 30?

The first cluster is the smallest that holds 120 shards in three zones with a core for each server and room for the network's own CPU
time: 12 servers with 8 cores, and 8 clients with 4 cores and a proxy each.
