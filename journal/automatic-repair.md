# Automatic repair

## Problem

A dead host needed one `replace-node` for each of its nodes. Until then its shards had no margin.

## Who decides

| Option | Verdict |
|---|---|
| One shard's log holds the spares and assigns them | A coordinator, which may itself be the shard that lost a host |
| Every primary computes one global assignment from its map | Maps differ, so the spare must still arbitrate |
| The spare publishes its own record and grants one claim | Chosen |

No Raft property depends on the claim: an empty node joins the first shard that addresses it. The claim keeps the
other shard from waiting for a learner that never comes. So it can be a 5 s lease, and needs no release protocol.

The first design stored the spare's node ID, so that its record would survive a restart. That is unsafe. A copy of that
disk, restored after the node had become a voter, would join as new under an ID that has voted. A spare has a separate
ID for its record, and draws a node ID in each process.

`models/spare.pml` has 23,534 states. Each of its four seeded bugs is a simpler design that fails. The least obvious is
joining on the first append: a failover can drop that uncommitted addition, and the node is then neither spare nor member.

## Pacing

| Option | Verdict |
|---|---|
| At most N copies per host, in the order of shard IDs | A shard that is not due yet, has no eligible spare or has lost its quorum blocks all after it |
| All copy at once, and share a rate per host | Chosen. An outdated record only slows the others, and each primary spends a twelfth of the rate |

The price is that all shards finish together, instead of half of them in half the time. Neither option was measured against
the other. Writes that a snapshot forwards are not charged, since a hot shard's copy would otherwise never end.

A fixed rate was not enough. On real machines whose links carried about 110 MB/s, 300 MiB/s raised the checkout p99 to 3 to
8 s, while 190 MiB/s at half the load left it at 13 to 38 ms ([docs/operating/repair.md](../docs/operating/repair.md#measured)). No default fits
every network, so `CopyThrottle` lowers the rate while commits are slower than before the copy. The chunks' own round trips
were the other candidate signal, but they include the spare's disk syncs, which no client waits for. It cannot see a
saturated link that carries no commit, such as one to the clients alone.

Its one run, at 300 MiB/s and the lower load, took 38 to 84 s with a p99 of 29 to 90 ms. That is worse on both counts than the
hand-tuned fixed rate, and the fixed 300 MiB/s was not run at that load. It stays because a default cannot be tuned.

## What counts as down

`is_serving` was the first guess. It is also false for a replica that receives a snapshot, and for both replicas of a new
primary. `NodeRecord::is_down` means silence, and a new primary inherits it until the member answers. Every member times
it, because primaries are balanced automatically and each move would restart a five-minute delay.

A host counts toward the pause if most of its nodes are down. With "any node", two crashed processes would stop all repairs
of a three-host cluster. A shard without a quorum on this side publishes nothing, so the count is a lower bound. A needless
repair in a partition costs spares, but no data.

## Found on the way

- A learner that rebooted during its copy waited for every voter, including the dead one that it was to replace
  ([restart-rule.md](restart-rule.md#learners)).
- Completions were counted by sampling the membership every 200 ms. A small shard's whole replacement fits between two samples.
