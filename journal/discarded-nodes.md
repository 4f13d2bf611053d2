# Discarded nodes, the marker and the recovery epoch

## Restarted discarded nodes

Kill B and C, recover A, and start B and C where they cannot reach A. On c155f7c they answered `OK`, because
the membership check gave up after `unavailable-timeout-ms`. To B and C, this history is the same as one in
which A merely died, so any safe rule makes them wait in both.

| Option | Verdict |
|---|---|
| Treat every restart as a reboot | One dead node and one process restart would stop the shard |
| Accept any node, or a majority, of another shard | Useless with one shard. Unsafe if A was cut off when it recovered (`BUG_OTHER_SHARD_SUFFICES` in `models/discard.pml`) |
| The same, and refuse `recover` until every other shard has committed it | Two dead hosts take the quorum of many shards at once, and none could go first |
| A lease that a running member loses without a quorum | Would make `--fenced` unnecessary, but a restart that loads for longer than the lease would stop a shard with one dead node |
| One confirmed member, or all members and a majority of another shard | Chosen |

The chosen rule costs availability in two cases, which `slotkv shard recover` ends without any loss: one dead
node while both others restart at once, and a restart of a whole shard while every other shard is down.

It holds only if no running node is discarded (`BUG_DISCARDS_ONE_RUNNING_MEMBER`). `recover` had two such
paths: it accepted one unreachable member without `--fenced`, and it discarded members that answered the
command but not the survivor, even a serving primary.

The check gates clients and transfers, not elections. Gating elections deadlocks a restart of the whole cluster,
because a witness knows that its stored map is current only once its shard has a primary. A node that recovers
from an empty disk runs the check too: otherwise it would confirm the two discarded nodes that it copied from.

## Fencing before `recreate`

The new shard served as soon as it was founded, and only then did its tombstone spread. A shard that missed the
tombstone still confirmed the discarded nodes. If that shard was lost and recreated in turn, the two sets of
discarded nodes confirmed each other for good.

| Option | Verdict |
|---|---|
| Require witnesses from most or all shards | Two recreated shards can be most or all of the shards that their maps list |
| Reserve the new shard's slots until the tombstone is committed everywhere | A shard that is lost meanwhile never commits it |
| Spread the tombstone before the new shard exists | An interrupted command leaves slots without an owner, and cannot be undone |
| Every other shard commits a revocable fence first | Chosen (`BUG_RECREATES_BEFORE_FENCE`) |

The same step cannot precede `recover`, as the first table shows. Two discarded nodes and an emptied survivor have
the disks of a power loss with one lost disk, which must end without an operator. That premise was [later given up](bugs/emptied-survivor.md).

## The marker

A restored copy of a directory and its marker file passed for a process restart.

| Option | Verdict |
|---|---|
| Store the file's inode number and change time in it | Renaming the marker directory away and back keeps both |
| Kernel keyring | A system call for each log write, and a quota for each user |
| A descriptor that a supervisor holds | Needs a supervisor |
| System V shared memory | Chosen. Updates stay plain stores |

The key is the peer address, not the path: with a path, a node that ran from a copy elsewhere and then
returned to its first directory would match its old marker. Segments outlive their nodes and the kernel
allows 4,096, so each start trims the detached ones to 1,024. Losing one is always safe. A version 1 marker
file is not trusted, so the first start after an upgrade needs both other voters.

## The recovery epoch

A forced recovery added 2^20 to the term, and three places compared differences with 2^19. A separate epoch
field would still need that jump, since a log position must not repeat one that an absent voter holds, and
version 1 nodes would drop every gossip message with the new field. So the epoch is the term's upper bits, a
recovery starts at the first term of the next epoch, and comparisons are exact. Version 1 terms need no conversion.

## Details as of 0.4.0: discarded nodes

The nodes that `recover` or `recreate` discards are a quorum of their own, so neither command discards a
node that may be running. Only a node that reports a member's ID counts as that member. A refused connection proves
nothing, because a firewall can cause it and a member can run at another address.

So `recreate` always needs `--fenced`, and `recover` needs it unless a quorum answers with its data. The flag asserts what
slotkv cannot verify: **the process of every member that does not answer has ended.** A suspended virtual machine does not
count as stopped.

A discarded node that starts again cannot know of the repair. So after any start, a node answers data
commands with `CLUSTERDOWN`, runs no transfer and announces no handoff or removal from its log until one of these confirms it, normally within a round trip:

| Confirmation | Covers |
|---|---|
| One member that is confirmed itself | Any restart that another member's process outlives, even beside a dead member |
| All other members, and a majority in each of over half of the other shards, or of 16. Those must have a primary, and serve or have heard from all their members. A shard that has always owned every slot needs none. An added shard counts once all its members have joined | A restart of the whole shard or cluster |
| `slotkv shard recover` on the node. If the shard has elected a primary, this changes nothing else | A member or other shards that cannot return. Never use it on a discarded node |

The log, `unavailable_reason` in `INFO replication` and `cluster check` name the missing answer.

As soon as any node tells a discarded one of the repair, it records that on its disk and logs `this node
was removed from the cluster`. From then on it neither votes nor serves, and it tells the other discarded
nodes. `recover` refuses it, and so does `replace-node --new` until its data directory is empty.

Empty those directories before the next repair, so that they cannot serve again.
