# A large entry on a slow link deposed its primary

**Found by** an independent tester (a model). A transaction of 180 MiB needed over 3 s at 500 Mbit/s.

**Cause.** The primary took a commit of over 3 s for stalled disks, although both replicas were still receiving the entry.

**Fix.** A replica answers once per heartbeat interval while parts of a message arrive. Such a reply postpones the timeout if the replica has
written all that it has, and lacks the first uncommitted entry.

**Cost.** On a very slow link, writes wait for as long as the entry takes, instead of failing after 3 s.

**Tests.** `PrimaryStaysWhileItsReplicasReceiveALargeEntry`.
