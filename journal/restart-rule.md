# The restart rule under membership change

An old disk looks like a current one, so a rebooted node asks all other voters what it might have promised.
With membership changes, the old disk also has an old answer to who the voters are.

## Rules that are not enough

Each row is a seeded bug of `models/restart.pml`, and Spin finds a counterexample for each.

| Rule | How it can fail | Replacement |
|---|---|---|
| Raft's single-server change, with a majority of the new voters | {R,B} becomes {R,B,C}, committed by R and C. R returns with an old disk and asks only B, who never heard of C | An uncommitted change needs both majorities |
| Probe the voters of the newest membership | B holds an uncommitted removal of A, while A leads with R's vote. R asks only B | Probe the committed and all later memberships |
| Probe the voters that the node's own disk names | It misses a newer voter | Use the memberships in the replies |
| Probe a majority | The one node that knows of R's vote is skipped | Probe all |
| A voter campaigns as soon as its promotion is in its log | R votes for it and forgets, and no old voter knows of it yet | It waits until the promotion is committed |

The final rule has no error in 1.6 million states for a removal, 0.9 million for a replacement and 3.5 million
for a fourth voter. The bounds are small: two terms, two entries (one with four nodes) and one restart.

## Deadlocks that random runs found

- A removed node had the longest log, and so set everybody's floor, but served no fetch because its own
  recovery could not end. It showed in several of the first 900 seeds. Only possible voters' logs set the
  floor now, and a probing node answers fetches.
- In one of 60,000 seeds a voter had an empty disk while neither other member could campaign. Nobody addressed
  it, so it never learned its identity. A member that cannot campaign now sends probes.

## Peers' floors

Taking every peer's floor into one's own would keep a floor alive that names an unsynced entry which no longer
exists. With one damaged voter the others hold all committed entries, so floors are recomputed from logs
alone. A peer's floor counts only when two voters are damaged, where it stands for a lost log.

## Emptied former voters

Two of 45,000 random runs had an old disk and an emptied former voter recover an outdated membership, despite a
wait of two election timeouts. The first guess was one cause. The traces showed two.

| Seed | History | Rule |
|---|---|---|
| 203108 | The old disk named two voters, and the other was empty. No other node had a reason to address them | A recovery needs two voters with a log, or one with a verified disk. This also covers a copy from the time of a sole voter |
| 314607 | Three voters. The third had missed its removal, and nothing stored what peers later told it | A node stores the position of a committed membership that its log lacks, and no floor may be below it |
| 314607 | The emptied node got a floor before the old disk's node heard from a present member, and kept it afterwards | A report that excludes the node drops its floor. The wait starts with the last required report, not with the process |

The second rule costs no availability, since a valid floor covers every committed entry anyway. The first makes a
shard of one or two voters wait for `slotkv shard recover` after a reboot of its only log.

One history remains, and no rule can exclude it. Take voters R, B and C at some instant. In the first history
all lose power and B loses its disk. In the second, C loses power, D replaces B and acknowledges writes, B is
emptied, R reboots with a copy of its disk from that instant, and D is cut off. R, B and C have the same disks
and receive the same messages in both, and the shard must recover by itself in the first. That premise was
[later given up](bugs/former-members-recover.md).

| Rejected option | Reason |
|---|---|
| An empty node takes its identity only from a primary or a verified disk | A power loss with one lost disk would need an operator |
| An empty node counts if all other voters have intact disks | R cannot know that its disk is old, so this admits both seeds |
| Never count two damaged reports | The same: R does not report itself damaged |
| Finish a removal only when every former voter knows of it | A dead node could never be replaced |

Runs with the first rule found a deadlock in 1 of 96,000 seeds. A forced probe went to every contact, including a
former identity of the empty node, which then stored that identity. Only possible members get one now.

## Forced recovery

Making the chosen node's log authoritative would lose acknowledged writes whenever the operator picked the
staler survivor. The command waives the missing voters instead, and takes the newest log that answers.

## One dead node and one clean reboot

C is dead and B reboots. B's disk may be an old copy, and B and C may have committed entries that A lacks. Nothing on the
disk can exclude that, since a copy has it too. Only something outside can.

| Option | Verdict |
|---|---|
| A "stopped cleanly" flag | A copy taken while the node was stopped has it |
| A token that both peers hold, and either confirms | Unsafe, as below |
| A message that hands a token to one peer | If it arrives late, it revives a token that was already used |
| B names one process as its witness and removes its marker. The witness confirms only the first later process of B that it hears | Chosen |

Every later process of B, with any disk, needs A's answer before it votes: as the witness or as one of all voters. So if A has
heard of none, B has promised nothing since it wrote that disk. The first version had A remember only processes that
presented the stop. A process with an earlier or empty disk does not, so A records every sender.

**The other order cannot be closed.** Let B stop while A and C run, and require that it can continue with either. In the first
history C dies and B reboots, so B must trust A. In the second, A is cut off, B reboots and commits with C, gets a copy of
the same disk back, and C dies. A and B have the same state in both. So B can have only one witness, and naming one costs
the fast path: even a process restart then needs that witness. B therefore names one only if a voter is already down.

The witness must be the only process of its member. Let A be cut off and keep running, while a copy of its disk recovers with
B and C and commits. If B then reboots with the stopped disk and reaches only A, A confirms the stop, and a deterministic run
commits two entries at one index. A and B have the same state as after an ordinary reboot. B could refuse A's move while its
disk names A, but then a cluster that was stopped node by node could not move. So the fault model lists this history.

## Learners

[second-faults.md](second-faults.md) has replaced this rule with one for every silent voter.

A spare that reboots during a repair must not wait for the dead voter. The first rule let any learner recover with a majority
of verified voters, because a majority would know of its promotion. `models/restart.pml` passed, but with four nodes it has
only one entry and no addresses, and there it finds no error even with `BUG_LEARNER_PROBES_ONE_VOTER`. The rule was wrong.
In each history below, A is the voter that learner L skips. `LearnerRecoveryTest` runs the first two until L regains its vote,
and the third until two entries commit at one index.

| History | Condition |
|---|---|
| A commits C's removal, which B and C still take for uncommitted. L alone acknowledges its promotion and a write, and reboots with an old disk. B then stores the promotion, and A commits the write with L's lost acknowledgement. If B learns of that commit before it has the write, B and L can elect a leader without it | No report has a pending membership |
| The same promotion among four voters. A, B and the lost acknowledgement are three of five | There are three voters, so a quorum of four has two real copies |
| A copy of L recovers at a new address, and A never stores that epoch. A promotes the original. A commits with the original, and B with the copy | The learner has never moved |

A repair meets all three conditions, unless its spare changes its address. That spare waits for the dead voter or an operator.

## Details as of 0.4.0: restart

**Every quorum consists of present members, each counted through one process that holds all that the member has promised.** The
marker shows that a directory is as its last process left it. The address epoch shows that no other process has succeeded that
one. The confirmation shows that no repair has discarded the member. A node that lacks one of these proofs gets it from its peers,
or waits.

| The data directory is | The node |
|---|---|
| At or beyond its marker, so only the process died | Votes at once |
| Without a marker, as after a reboot | Recovers |
| Behind its marker | Recovers, and reports itself damaged |
| Empty or corrupt | Takes its identity from the first member that contacts it, and recovers as damaged |
| From a clean stop beside a dead voter | Recovers. If its witness has heard of no process since, it needs no other answer |
| That of a member at another address | Recovers, and reports that it has moved |
| One that a copy has succeeded, at any address | Is ignored by its peers until it recovers |

In every case it serves only once a peer has confirmed its membership.
Recovery has three steps:

1. The node probes every other voter of the newest committed membership that any reply names, and of any
   later uncommitted one. It skips the silent ones if they and it are a quorum of none of these: as a learner, among four or more voters, or
   during a suspension. A node that has moved skips none. Some reply's log must reach every committed membership that any of them has heard
   of. A node stores that position on its disk when a peer reports one that its log lacks.
   The node then claims a new *address epoch* and probes again. A voter stores the epoch before it answers, and from then on drops
   the member's messages of any other. Its votes and acknowledgements carry the epoch, so a skipped voter stops counting those of the
   member's earlier process.
2. It takes the highest term, with its vote in that term spent, and the highest log position as its *floor*.
3. It copies the log from the primary, or from any peer if there is no primary. It votes and serves once its
   durable log reaches the floor.

The fault model says which losses this tolerates.

The shard waits in these cases, and the log and `unavailable_reason` in `INFO replication` say which:

- A rebooted node cannot reach a voter that it needs, or that voter cannot overwrite its state files to store the epoch. A full disk prevents that only on a copy-on-write file system.
- Two voters are damaged.
- One voter is damaged, and another recovers or is unconfirmed, unless the rest are a majority. All three may be former members.
- One voter has moved, and another recovers. Their originals may still be a quorum. `rejoin-seed` ends this wait.
- The shard has fewer than three voters, and the only one that has a log has rebooted. An empty node accepts
  any identity, so it cannot show that this log's membership is current.

If the missing node or disk cannot return, an operator forces a recovery.
The newest log among the members that answer within about a second becomes authoritative, and writes that
only the others held are lost. If those members are no quorum, it needs `--fenced`: the silent ones are removed, and a single
survivor answers writes with `NOREPLICAS` until a node is added.

Each forced recovery begins a *recovery epoch*. A term is the pair (epoch, election number), with the number
in its low 20 bits, so every entry, message and shard record names its epoch. A non-member of an earlier
epoch is discarded: the shard ignores its votes and entries. The new epoch exceeds that of the cluster
map. A recovery that removes members adds 65,552, because they may have had recoveries that the survivor has not heard of.

A forced recovery commits the whole of that log. The shard then serves nothing until it has committed a slot plan.
