# Members at new addresses

## Problem

A node exited if its directory named another address, because a copied directory would give one identity two votes. So a
host that returned with a new IP address had to be emptied and copied again, and a moved cluster could not start at all.

## Options

| Option | Verdict |
|---|---|
| A new identity that keeps the data and replaces the old one | Needs a quorum at the old addresses, so two moved members stop the shard |
| A membership entry with the new address | The same: nothing commits until the members reach each other |
| Accept a member at whatever address it sends from | A copy and its original vote for different candidates in one term |
| Each voter stores the new address under an epoch before it answers the restart probe | Chosen |

From then on that voter drops the former address's messages. Once all have answered, the original has in effect crashed,
and the copy is a reboot with an old disk, which the restart rule already covers. Accepting a move is therefore
safe, and the leader's refusal while the original answers only protects availability.

This holds for one copy per shard. If two members keep running behind a partition while copies of both recover with the third,
each side has a quorum, and a deterministic run commits two entries at one index. The copies and the third member see exactly
what they would after two real moves, which must need no operator. That premise was [later given up](bugs/two-displaced-members.md).

Comparing the sender's endpoint would need no new field. But a member that moves away and back would then have its
delayed votes accepted, so each message carries the epoch: one byte until the first move. Its low bits are random, since
two copies of one disk would otherwise claim the same epoch.

## Details that were wrong at first

- A node that learned of its own identity at another address sent that process's epoch. An epoch now counts only at its address.
- Containers can exchange addresses. A membership then briefly has one address twice, which its decoder rejected.
- Two disks that changed machines without a reboot each found the other's marker and reported lost data, which stopped
  the shard. A marker now counts only for its node ID and address epoch.
- A refused copy kept probing. In about one failover of eight the leaderless voter accepted it, and original and copy then
  both waited for the dead primary. It now backs off. Silence for good would make one wrong refusal need an operator.
- In simulation, a node moved and lost its whole unsynced log at once. It knows no peer and no peer knows its address, so
  it is a lost node, which a repair replaces.
