# A repair started although a third of the hosts were down

**Found by** an independent tester (a model). Two of six hosts went down, and two shards stopped with them.

**Cause.** Hosts were counted from the map, in which only a shard's primary marks members as down. A shard without a quorum marks
none.

**Fix.** Before a repair, `HostProber` sends a gossip digest to one node of each host, which every version answers. A host that
does not answer counts as down. The map alone cannot decide this: a host whose shards have all stopped looks like a healthy one.

**Cost.** A repair starts about 0.2 s later, and its primary connects to one node of each host.

**Tests.** `RepairTest.CountsTheDownHostsOfAShardWithoutAPrimary`.
