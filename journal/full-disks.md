# Full disks that did not recover

## Problem

Early checkpoints ([disk-tail.md](disk-tail.md)) kept a steady load going, but three states were permanent. We found them with three agents, each on its own size-limited tmpfs,
which received 30 to 100 MB/s of 8 KB values while servers were killed or paused and hosts rebooted. Every key had one writer and a version, and no run lost or corrupted a value.

| State | Cause |
|---|---|
| `OOM` for ever, with 60 MB free, 216 MB of log and 172 MB of data | Refused writes grow no log, so no node reached a quarter of its data. Each server also held two segments of 32 MiB |
| One host at zero bytes, while the others served | A low disk matters only if the quorum needs it, so its nodes kept appending until no checkpoint fitted |
| The same with 100 MB for each node | The reserve of 64 MiB was smaller than one checkpoint |

`cluster status` listed 20 problems, with the unavailable members first. So the disk's errors were among the omitted ones.

## Options

- **Failing log writes at a reserve** was rejected without a trial. A follower applies entries before it has written them, and its checkpoint cannot be activated until it has.
- **A ballast file** was rejected too. The backlog of a member would take the released space at once.
- **Pausing at the leader** was chosen, because only the leader knows whether the quorum needs the member. Deletions and elections then still use the last bytes.

The first version resumed a paused member as soon as another became critical. Its backlog then filled its disk, so a member that is behind now stays paused while the others serve.

## Results

The changes were measured only together.

| Disk, data, load | Before | After |
|---|---|---|
| 450 MB, 200 MB, 12 nodes, with faults | All writes refused after 27 s, and one host at zero bytes | All writes accepted after the faults |
| 350 MB, 200 MB, 24 nodes, `min-free-disk-space 0` | 16 shards stopped, and all 24 after a reboot | No write refused, also after the reboot |
| 1,500 MB before and 1,400 MB after, 600 MB, 6 nodes | One host had no room for a checkpoint after a reboot | No write refused |

## An export that did not load

One node then failed every start after an orderly stop: "the write at index 5316 replaces committed entries". The retry of a failed write is appended twice. The export split
its first copy into chunks of 256 KiB, so the load took the first chunk as committed before the second copy repeated it. Chunks now end only between writes.
A loader that skips repeated entries would have accepted real corruption too.

## Checkpoints that released nothing

With 60 million keys in 360 nodes on one disk of 79 GB, the free space fell steadily from 54 to 1 GB in two minutes, although 465 checkpoints were written.
A server releases its log only once all its nodes have had one, and the turn went to whichever node asked first after the previous checkpoint. So a node that
was due again could overtake one that had never had a turn. A tenth of that size on tmpfs did not show it, because a round there ends before any node is due again.
Turns now follow the order in which the nodes became due. In one more run, the free space rose from 5 to 24 GB at the 365th checkpoint, and stayed there.

## Not done

The servers of a file system do not coordinate their checkpoints, so two that fit only in turn can both fail. They retry after different delays.
Imports and migrations can still use up the reserve. A node that has discarded its state for a snapshot keeps its old checkpoint and log until the snapshot fits.
A later [budget for each file system](bugs/disks-fill-and-never-recover.md) does these.
