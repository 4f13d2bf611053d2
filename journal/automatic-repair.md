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
8 s, while 190 MiB/s at half the load left it at 13 to 38 ms ([docs/operating/repair.md](#the-loss-of-a-host-on-separate-machines)). No default fits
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

## The loss of a host on separate machines

One of three hosts, with 12 nodes of 7 million keys (0.86 GB of snapshot each), was lost during a checked on-sale, and a
fourth had 12 spares. The hosts were 6-core virtual machines, with round trips of about 2.4 ms. Each row is one run. The
first was ended before its audit. The others had no failed operation or violation, and are of a build with a fixed rate.

| `host-repair-rate` | Operations/s | Three voters, after the delay | Checkout p99 before | During the copy |
|---|---|---|---|---|
| The default | 60,000 | 38 to 46 s for eight shards, 77 to 84 s for four | 23 to 31 ms | 29 to 90 ms |
| 190 MiB/s, fixed | 60,000 | 50 to 62 s | 23 to 28 ms | 13 to 38 ms |
| 300 MiB/s, fixed, which saturated the links | 119,000 | 30 to 34 s for seven shards, 105 to 127 s for five | 0.2 to 0.5 s | 3 to 8 s |

Run the load with `benchmarks.multi_host`, and start `python3 -m benchmarks.measure_repair --seed HOST:PORT`
before the loss.

## Details as of 0.4.0: automatic repair

Once a voter has not answered for `repair-delay-ms` (5 minutes), its primary claims a spare and starts an ordinary
replacement. Any answer restarts the delay, and a failover does not. A repair that has
started finishes even if the voter returns.

A repair needs the shard's quorum, and deletes no file. It never runs `shard recover`, and does not add voters to a shard
that an operator has left with fewer than three or with a learner. A member that answers is not replaced, even
with a failed disk, except when a lost zone returns.

A spare is eligible if it is not draining, has memory for the shard's data, and shares no host or zone with the other two
members, as far as the cluster has three of each. The primary prefers, in this order:

1. a host that is not down;
2. a spare that does not lower the shard's memory limit;
3. the host of other shards that share the two remaining hosts, and then a host with a spare for each of those, so
   that the nodes of a dead host move together and still share a server's links.

| Event | Result |
|---|---|
| Two shards claim one spare | It grants the first, once that claim is on its disk. The other takes the next spare |
| A spare does not answer for 500 ms | The primary asks the next one |
| A spare has an earlier format version than the shard, or its clock is over 500 ms off | It does not answer |
| A claim is not renewed for 5 s | The spare is available again |
| The new member is down for the repair delay, but 3 to 30 s | The primary removes it and starts again |
| More than `repair-max-down-percent` (25) of the hosts are down, and more than one | No repair starts, because a partition is likelier. A host is down if most of its nodes are, or if none answers the primary. Raise the setting on the primaries if they are really lost |
| Several copies leave or reach one host | They share `host-repair-rate` (300 MiB/s), as do those of `replace-node` |
| A copy lengthens its shard's commits by half, and by 1 ms | It slows down, to no less than a tenth of its share |
| The replaced node returns | It neither votes nor serves, and says `this node was replaced` in its log and in `unavailable_reason`. Empty its data directory and add it as a spare |

`CONFIG SET auto-repair no` on every node stops new repairs.

Each step is logged with its reason, in a line that starts with `repair:`. `INFO replication` has `repairs_started`,
`repairs_completed`, `repairs_canceled` and `repairs_blocked`, which are also metrics. A repair that is due
and cannot start is a health problem of the primary, so `slotkv cluster check` shows the cause.
