# The CPU time of transfers

**Transfers are not nearly free.** They still add about 1.4 µs to an operation of the main job, or two cores. All figures are from a shared 32-vCPU VM, with
ordinary builds.

## Where it goes

The difference between profiles of 5 s with and without transfers, at 120 shards, in percent of a core. The first column is from before the changes below.
The second has the kept ones, at a tenth of the request rate. Rows overlap a little, and other work slows down when more cores are busy.

| | Full rate | A tenth |
|---|---|---|
| **Faults of fresh huge pages, on the prefault threads** | **100** | **90** |
| Receiving entries and applying them on replicas | 36 | 48 |
| Migration steps on primaries: staging, reading and messages | 16 | 22 |
| Import commands and their progress records | 13 | |
| Sending the replies of imports | 10 | 15 |
| Sending to peers | 10 | 11 |
| Gossip | 10 | 13 |
| Checksums, copies and writes of the log threads | 13 | |
| All threads of the servers | 293 | 261 |

**The largest item is the hypervisor's.** Populating a huge page took 0.19 ms if the VM had just freed it, and 4.4 to 7.3 ms otherwise, because the VM returns
free memory to its host. Small pages are no cheaper. The import must keep 165 MB/s on three copies, so that alone takes 0.35 to 0.6 cores here, and 0.015
with backed memory. The heaps grew by 0.66 MB/s per node for a payload of 0.46.

The other items have no peak. Staging a key takes 0.75 µs, of which growing its table is a fifth. Copies are 14 to 18% of a core in all, and checksums 5%.

## Changes

20 shards with the main job's rates per shard, in two alternating pairs of 14 s. The kept changes were measured together.

| Change | Effect |
|---|---|
| 16 size classes per doubling instead of eight | A value of 1 KiB with its key takes 1,092 bytes instead of 1,170. At worst, a node has 42 more partly used slabs |
| An import source releases its empty input buffer | Those buffers were 52% of the event loops' page faults. The faults fell from 46,700 to 30,800 |
| The index of staged tables has pointers instead of maps | 128 instead of 768 KiB, which each node touches at its first transfer |
| **These three** | **Resident memory grew by 732 MB instead of 819** |
| A shard stops probing when its migrations end, and a paced chunk's buffer is reserved | They can save at most 6% of a core at 120 shards, which these runs cannot resolve |
| **Rejected:** the replies of a paced source share a send for up to 20 ms (`experiments/import-reply-coalescing.patch`) | Sends to direct clients fell from 1.4 to 1.1% of a core, which would be 0.02 cores at 120 shards. We had expected a third of the sends to remain |

The CPU time per operation varied by 10% between equal runs, so it resolves none of these.

## Disk bytes

| | Log, bytes per operation | Without transfers | Added for each copy | Payload |
|---|---|---|---|---|
| 120 shards of 50,000 keys | 298 | 122 | 88 MB/s | 55 MB/s of imports, and 99,000 migrated keys/s |
| 20 shards of 500,000 keys | 404 | 125 | 20 MB/s | 9.3 MB/s, and 59,000 keys/s |

That leaves 330 and 190 bytes for a migrated key, of which some are imported values of 1 KiB. So the log stores each byte about once for each copy. The zeros of new
segments add up to as much again, until checkpoints release segments. With 500,000 keys, the primaries' migration steps take 0.55 cores per 120 shards.

**Bulk bytes in a checkout's log write were a wrong guess.** The slowest of 18 simultaneous synced writes took 0.76 to 0.86 ms at the median with 20 KiB each, and
0.88 to 1.03 ms with 48 KiB.

## Not built

- **One slab pool for the nodes of a server.** After the first 2 s, the huge pages grow only with the data, so it would save about 1 MB per node, once.
- **Fewer gossip pushes.** A server forwards each assignment to the neighbors of all its nodes. With fewer, a node that has a server of its own would depend on digests.
- **Faulting the import budget in advance.** It moves the cost out of the measurement, and an import of 40 GB exceeds the budget many times.

## Unpaced rates

`benchmarks.measure_transfers --keys 400000` on tmpfs, in two alternating pairs, with [the new handoff](handoff-without-freeze.md) and other changes of the same day:

| Thousand keys/s | Before | After |
|---|---|---|
| Import of 1,000-byte values | 236, 353 | 241, 357 |
| Import of 100-byte values | 614 to 878 | 574 to 1,000 |
| Migration | 1,420 to 2,101 | 1,530 to 2,441 |
