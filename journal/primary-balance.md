# Even primaries without a coordinator

## Problem

A rolling restart left all primaries on a third of the hosts, and nothing moved them back.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A preferred member per shard, as in Kafka | Even only for the initial placement, and not while a host is down |
| Each primary moves if another member's host has two fewer | All primaries of a full host move at once, and overshoot. It also stops at counts of 3, 2 and 1 if the outer hosts share no shard |
| One elected balancer | A coordinator and new messages, for a decision that needs no agreement |
| Every primary computes the same plan from the map, and makes its own move | Chosen |

The plan is an optimal semi-matching, found by shortest chains of moves. Its moves happen in any order, and each
changes the input of the next plan, so we feared cycles. In 100 random clusters of 3 to 40 hosts, random single moves
always reached exactly three primaries per host, in no more moves than there were shards.

A primary that will not move must say so in the map, or the others would wait for it. So the flag is
`is_primary_movable`, which an old version's record lacks. Running migrations only postpone a move, because publishing
them would change the map with every job.

The primaries of a slow host leave before the map shows why. If each chose the emptiest host, all would choose the
same. So each keeps the successor that the plan would give it without its own host.

Draining, slowness, a failed disk and a slow clock were separate checks, or missing. They are now ranks in one order,
and a primary moves only to a better rank, so equal impairments cannot make it circle.
