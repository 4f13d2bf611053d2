# Disks of the advised size filled, and their nodes never returned

**Found by** independent testers (models), in four ways. Overwrites at 120 to 200 MB/s filled a disk of three times the data. So did a host that restarted under
writes. Six writes of 24 MB took the reserve at once, and so did `PUBLISH`. Imports, migrations and two servers on one disk were known issues.

**Cause.** Each node reserved only its own checkpoint, although a server releases its log only after those of all its nodes, and a checkpoint also holds the
concurrent writes. Admission read a flag that was 200 ms old, ignored the write's size, and applied only to commands that add data. Catch-up, snapshots and
exports were not charged at all. A snapshot's recipient discarded its state first, and could then write no checkpoint.

**Fix.** [One budget](../../docs/internals/disk-space.md) for each file system, with credits that members report to their primary.

| Option | Result |
|---|---|
| Followers reject entries that do not fit | Not tried. Two primaries on different hosts can each hold an entry that no follower accepts, which stops their reads too |
| Equal shares alone | Not tried. With 360 nodes and 5 GB of headroom they refuse a write of 10 MB, so a primary asks for a reservation beyond its share |
| A member is critical whenever it reaches the margin | In the simulator, primaries moved several times a second, and each move failed a checkpoint. A member that is freeing space is no longer critical |
| Counting a superseded checkpoint as free until its removal | Filled a simulated disk: other nodes counted the file twice. The peak of the last second is used instead |

The simulator also showed a lagging member that got its whole backlog, and a last segment of megabytes that nothing released.

**Results.** Three hosts with 391 MiB of data on 1,180 MiB took overwrites as fast as two clients could send, through two crashes and an orderly restart. With 1, 12 and 24 nodes
on each host, no write was refused, the least free space was 120, 33 and 31 MiB, and `cluster check` passed within 5 s of each start.

**Cost.** In one `perf` profile each of the on-sale, the budget's functions took 0.3% of a server's CPU time on a disk of 200 GiB, and 0.6% on one of 2 GiB.
That omits the two comparisons that are inlined in each request. Each sample adds a `pwrite` and a `pread` on tmpfs. A reply to the primary has about 25 more bytes while a node's credit
is below 1 GiB. Writes stall while a nearly full disk finishes a checkpoint. A write needs twice its size above `min-free-disk-space`. On a low disk, messages
and imports are refused, and a node that stops may leave its entries in its server's log.

**Not done.** A member never deletes its files to make room. If another program takes the reserve, it stays out until keys are deleted or space is freed.

**Tests.** `DiskBudgetTest.*`, `LowDiskTest.MigrationDoesNotUseTheReservedSpace`, `DiskLedgerTest.*`, and `slotkv-simulate --with low-disk`.
