# Second faults

## The problem

Stress runs of 0.3.0 found that a shard waits for an operator after common pairs of faults, where Valkey recovers. With one host down and a
second one reset, it had not recovered after 30 s, although two intact members ran. A rebooted node asked *all* other voters what it might have
promised, so five voters also stopped with four of them running. Two exceptions had their own arguments: a clean stop, and a learner.

## One rule for skipping a voter

**A rebooted node may skip the silent voters if they and it are no quorum.** Every quorum then includes a voter that has reported.

That alone is wrong, and `models/restart.pml` finds both histories among five voters. The node's earlier process has acknowledged an entry, or
voted, and only the skipped voter knows. A reporter acknowledges or votes later, and the lost promise completes the quorum.

| Option | Verdict |
|---|---|
| Require the leader among the reporters, as the learner rule did | Fails when two of five have rebooted, because there is no leader |
| Reporters raise their term | Probes disturb elections, and a skipped voter may already lead in the next term |
| Votes and acknowledgements carry the sender's address epochs, and the recipient drops promises of earlier ones | Chosen |

The reporters already stored the node's new epoch, and votes already carried it. An acknowledgement carries the table only until the leader
echoes its digest, which costs up to 10 bytes in a request and one in a reply. This rule replaced the learner's, with its four conditions.

## Three voters

Here the node and one silent voter are a quorum, so the quorums have to change: A and B commit that C is *suspended*. Every quorum then includes
both, and each can vouch for the other. But if A dies and C returns, B and C must be able to continue, as they could before.

**Three hosts cannot have both.** Suppose that B may continue with C while A is silent. Let A be cut off, let B and C commit, let C die, and let B reboot with
its disk from before. A and B then have the same state as after "C is down, B resets", in which nothing was committed. So a shard that survives a reset of B
cannot let B and C continue without A, unless a fourth party records that. Clocks do not help, because the first history fits into B's reboot.

| Option | C is down, and A or B resets | C resets, and A or B dies | C is cut off, A or B dies, and C returns |
|---|---|---|---|
| No suspension | Neither | Neither | Both |
| Every quorum includes A and B | Both | Neither | Neither |
| Every quorum includes the primary | One | One | One |
| A witness names one survivor (chosen) | Both | Both | Both |
| Five voters, of which any one is down | Both, at once too | Both | Both |

The primary's row helps no cluster: with many shards, each host has some primaries. The second row is `require-suspension-witness no`. It is off by
default because it takes away a case that 0.3.0 survives. Five voters need five hosts and five log writes for each entry, and still wait after
the loss of a zone with two of them and a reset.

The witness is one process with a map in memory, not a shard. It needs no log entry and no recovery of its own, and the primary replaces it when it
is lost. Safety does not depend on where it runs. The costs are two faults within about a second, which still wait, and a third fault: with the witness
and A dead, B and C need `cluster recover --fenced`. Without `--fenced`, A could be running and vouch for an old disk afterwards.

The stop witness stays, because three hosts have no suspension by default.

| Model check | States |
|---|---|
| Five voters | 0.5 million |
| Suspending, without a witness | 2.1 million |
| Lifting, without a witness | 1.7 million |
| Both with a witness | 6.9 and 6.0 million |

Spin finds a loss or two leaders if the suspended voter counts, if a node skips without the witness, if the witness forgets, if a pending lifting is
ignored, and if old votes or acknowledgements count. Suspending and lifting in one search, with three entries, did not finish in 2.6 GB.

Under `reset-beside-dead-peer` and the liveness check, the longest outage of 60 seeds was 1.3 s, including up to 1 s without power. With nine real processes under
checked load on a busy machine, a write succeeded 0.19 to 0.36 s after the reset node's process had started (one run for each order and role, with little data).

Seed 933002108 found a deadlock. A required voter had moved and the witness was lost. The suspended voter's log lacked the suspension, so it ignored the move and waited
for an election without that member. It now asks the other voters whether they have accepted the move. That also makes a rebooted primary which was refused as a copy
report another member's lost disk, after its 10 s of backoff.

### The witness's zone

The first version took any host that the shard did not use. On six hosts in three zones, the link between two zones was cut, and a second later one of these zones was
isolated. Over the six orders, 12 of 36 shards then waited for that zone, where 0.3.0 had none: a primary in it had suspended the voter behind the link, with a witness in its own zone.

| Option | Verdict |
|---|---|
| Do not suspend a voter that the other replica still hears | Needs a new message field, and does not cover a dead host followed by the loss of a zone |
| Accept only a witness outside the zones of both required voters | Never waits for a zone where 0.3.0 serves. But three zones would have no suspension beside a lost zone, which is when a reboot is likeliest to be the second fault |
| Prefer that, then the replica's zone, then the primary's | No shard waited in three runs of the six orders. A suspension beside a lost zone takes up to 200 ms longer |

What remained was a zone that is down, the loss of the witness's zone, and the return of the first zone without a reboot. Restarting zone by zone without waiting is that sequence.
It stopped 18 of 36 shards, which 0.3.0 did not. One witness cannot fix it: with the witness in A's zone, that zone acts as one host of the three-host argument above.

### Two witnesses

If no candidate outside the zones of A and B answers, the suspension gets one witness in each. Both are write-once registers, and they do not know each other.
A voter that *either* has named may form a quorum with C. A voter that *both* have named may vouch for a rebooted node. Any two quorums are still majorities, and a unanimous
decision excludes every quorum without that voter. Different decisions leave the plain majorities of 0.3.0, until the primary renews the suspension.

| While zone C is down | 0.3.0 | One witness | Two (chosen) |
|---|---|---|---|
| A host of zone A or B resets | Its shards wait | All resume | All resume |
| Zone A or B fails, and C returns without a reboot | All resume | Half | All resume |
| Zone A or B fails, and C returns after a reboot; or zone A or B reboots | All wait | Half | All wait |

The first sketch claimed that this costs no case, but the last row is one. By the three-host argument, no shard can have both of the last two rows. We chose the one that 0.3.0 has,
since a cluster with half of its shards is down for most clients either way. A zone with a single host has no candidate. Its shards then have one witness, because the reset of a host is the likelier
fault, and wait for that witness's zone as before.

The map can list the nodes of a zone as down for a moment after its return, which is just when the next zone's voters are suspended. So a primary with one witness in a
required voter's zone keeps asking, and renews the suspension once a better selection has answered.

On six agents in three zones with 36 shards and no data, we killed each zone just before starting the previous one, four times in a row and 0.5 or 2 s apart. All shards answered within 0.5 s of each start.
With SIGTERM instead, all shards waited from the second step on, in 0.3.0 too: a node that stops in order beside a dead voter needs its stop witness, which the next step stops. The fault model lists that wait.

Spin verifies suspending and lifting with two witnesses in 17.2 and 15.7 million states, which takes two minutes each. `make models` uses one log entry instead of two, and 1.1 and 1.0 million states.
It finds two leaders in a term if one witness's decision suffices for vouching, or if the decisions may differ. The simulator now uses two zones with `reset-beside-dead-peer`.

## Waits that stay

**A zone is down, and both other processes crash.** The two cannot tell this from a history in which `recover --fenced` has discarded them
([discarded-nodes.md](discarded-nodes.md)). Every way to tell needs more than that flag asserts today:

| Option | What the operator would also have to assert |
|---|---|
| Ask the suspension's witness | That the command has reached it, although the survivor does not know of it |
| Ask other shards, which the slot plan informs | That the nodes stay stopped until the plan commits, because they could resume between the discard and the plan |
| Fence in other shards first, as `recreate` does | The same, whenever most shards have no primary, which is the usual reason for a recovery. It also fails when all shards of two hosts crash |
| Inherit the confirmation through the marker, if the process starts within the 900 ms for which a forced recovery waits | That the nodes stay stopped during the command. It would cover supervised restarts |

No variant of the last option keeps today's promise. Take two histories in which A and B crash together and restart after a time *d*. In the first, zone C is dead. In the second it is
cut off, and an operator there sees both processes end and runs `recover --fenced` at once, with a true assertion. No message crosses the partition, so A, B, their markers and every
witness have the same states in both, and a rule that resumes in the first also resumes in the second (`BUG_INHERITS_CONFIRMATION` in `models/discard.pml`). A limit on *d* does not help:
the new processes run before C's 900 ms are over, but C cannot hear them. A lease that is renewed through C would have expired in the first history.

The two would thus have to be stopped *after* they have resumed, when C's recovery takes effect. That needs every restarted shard to keep a lease from the other shards for as long as a member is
silent, and the slot plan to outwait it. Such a shard would stop whenever the others do, and safety would depend on clocks. So the wait stays.

One `cluster recover` without `--fenced` ends the wait and loses nothing.

**Everything restarts without a host or zone.** The witnesses are gone, and two unverified disks of three prove nothing. A complete shard also waits if half of
the other shards do, because two recreated shards could otherwise confirm each other. The same command starts all of them.

## A lost zone

A repair into another zone restores the tolerance of a host's loss. But two members in one zone commit without the third, whereas the two survivors had every write in
two zones. So it waits for three repair delays and for silence of every host in the zone. A record in the shard marks the placement as temporary. Without it, a spare
in a third zone would move members that an operator has placed.

## Full disks

With all three disks full, 0.3.0 filled its allocated log segments with ordinary writes in 12 to 20 s. No member could then commit or campaign, so reads stopped too.
Serving reads without a log would need a primary that has rolled back and keeps its term, and deletions would still fail. So the shard keeps the last space instead: it
refuses growth once no quorum has 64 MiB free. A ballast file would also cover a disk that another program fills to the last byte, but every node would hold one.
On a tmpfs that `dd` had filled completely, three nodes served reads and 2,400 deletions from their allocated segments for the 12 s of the run.

## A silent primary in 200 ms

See [failover-in-200-ms.md](failover-in-200-ms.md).

## Details as of 0.4.0: suspension

Once one of three voters has been silent for 450 ms and the other two serve, the primary commits its *suspension* as a membership
change. The entry names *witnesses*: processes of the cluster, members or spares, on hosts that the shard's voters do not use.
The primary asks three candidates in the zone of each other voter, and three outside both. It takes one from outside, or else after 200 ms one from each zone that has answered.

| State | Every quorum includes | A rebooted node needs an answer from |
|---|---|---|
| No suspension | Any two voters | Both other voters |
| Suspended | Both other voters | Both other voters, or one that then becomes the survivor |
| Some witnesses have named a *survivor* | The survivor, or a later one of another witness | Both other voters |
| All have named the same one | The survivor | The survivor |
| Suspended without a witness | Both other voters | Those two |

A voter asks to be the survivor when the other one is silent or cannot write, and a member probes it or the suspended one answers.
Each witness names the first that asks. It keeps that only in memory, so a later process of it names none. The primary lifts the
suspension when its voter answers. While both others serve, it also replaces a suspension that has a survivor, or a witness that has
restarted or missed a second of polls. None of this costs anything per write, and it needs format version 4.
