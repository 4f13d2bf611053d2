# Placing shards by zone

Killing one zone of a 40-host cluster stopped 30 of 120 shards, because placement knew only hosts.

## Unequal zones

40 hosts of 9 nodes give three zones 126, 117 and 117 nodes. We first looked for a better planner, but 120 shards can
take only 120 nodes of one zone.

| Option | Shards | Stopped by the loss of the largest zone |
|---|---|---|
| Use every node (`--allow-unsafe-placement`) | 120 | 6 |
| Refuse | 0 | |
| Make the surplus spares (default) | 117, in 13 groups of hosts | 0 |

The surplus is taken from one host after another, so the other hosts still form whole groups.

Sorting the nodes by zone and host and cutting the list into three columns separates zones and hosts at once, in five lines.
But unless the columns end at host boundaries, each host then shares shards with up to four others, and their messages share
fewer packets. So that rule serves only inputs that cannot be safe. Other inputs take one host from each of the three fullest zones.

On six machines in three zones at 70% of peak, SIGKILL of one zone left 0 of 12 shards stopped. The longest checkout took 118 ms.
No operation failed, 248 had an unknown outcome, and the audit found no violation (one run).

## Where the zone is stored

In the membership, a changed zone would need a log entry, and a spare has no log. So each node is the authority for its profile,
and repeats it to its primary with each heartbeat. Nodes of format version 1 get records without profiles. Their digests then differ
from those of newer nodes until the upgrade ends, so `check` compares only the oldest nodes' maps.

## Repairing a placement

Most unsafe shards need an exchange, such as `aab` and `bcc`. An exchange in place would leave a shard with two voters, so
`fix-placement` passes one free node along: it replaces a member, erases it, and uses it next. A greedy choice stops when the free
node is in the wrong zone (`b` above). A breadth-first search over moves that leave their shard equally safe repaired all of 300
random clusters with one free node.

`check` only warns of shared hosts in a cluster that announces fewer than three. Otherwise every local cluster with a node
that was started by hand would fail.
