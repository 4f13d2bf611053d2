# Member replacement

## Problem

`replace-node` added a learner, removed the old voter and promoted the learner. Between the last two steps
the shard had two voters, so a failed disk on the other replica stopped it, and a killed command left it so.

## Options

| Option | Verdict |
|---|---|
| Promote, then remove, from the command | Four voters need three, and a killed command leaves them. Kept only for shards of format version 1, where a dead member blocks the upgrade |
| Raft's two entries, joint and new | Quorums already need both majorities while a membership is uncommitted, so the joint entry adds nothing |
| One entry that swaps the voters | Safe, but deadlocks after one fault, as below |
| That entry between two that set and clear `is_swapping` | Chosen |

## Why one entry was not enough

D replaces C among A, B and C. A appends the swap and dies. The cases were found on paper:

1. Only C has the entry. C refuses B's shorter log, and could not campaign, being no voter of its latest
   membership.
2. D has the longest log. It refuses B, and could not campaign, because its promotion is uncommitted.
3. Only C knows that the entry is committed. B and D still ask for an old majority, and C refuses them.

Letting C and D campaign breaks the restart rule: a voter that loses its disk finds its lost vote only by
probing the candidate. `models/restart.pml` shows two leaders in a term with `BUG_PROBES_NO_SWAPPING_LEARNER`.
Probing D for the whole replacement would let a dead new node block every reboot, so the flag limits that
to three commits. For the third case, a vote reply carries the position of the committed membership.

`ReplacementFaultTest` fails one node at a random step, in 1,500 seeds. Without the rule for the first case it
fails at seed 563, and without either of the others at seed 72.

## What the random faults found

Three of 45,000 seeds had two leaders in a term. A node restarted with a disk so old that all its other voters
had been removed since. One of them had been emptied and took its former identity from the probe, and any
other had missed its removal. Together they look like a reboot beside one lost disk, and they finished
recovery within 20 ms, before the present members timed out and made contact. No rule over the replies can
tell the cases apart. Recovery without a leader and with a damaged voter now waits two election timeouts,
which fixes those three. It is no proof: seeds 203108 and 314607 of the same 45,000 then failed in this way, with an
old disk restored repeatedly and no present member making contact. [restart-rule.md](restart-rule.md#emptied-former-voters) has the
rules that followed.

## Memory limits

The primary took the minimum over every member's last reply, so a dead member's limit stayed for good.
Dropping it with the link would let a short pause admit an import that the member cannot hold, so it expires
after 2 s of silence.

## Details as of 0.4.0: membership

The log holds one uncommitted change at most. Until a change commits, elections and commits need a majority of both the old
and the new voters. The primary refuses to remove itself, to leave fewer than two voters or no serving
majority, and to promote a learner that has not caught up. Every message names its shard and its recipient,
and a removed node's term does not depose a primary.

`CLUSTER REPLACEMEMBER` stores a replacement in the membership. Whichever member leads then appends the next entry:

| Entry | Voters, if D replaces C | Appended when |
|---|---|---|
| D is a learner | A, B, C | The command arrives |
| The replacement is *swapping* | A, B, C | D serves, its disk is healthy, and it holds the previous entry. Reverted if D fails |
| D is a voter and C a learner | A, B, D | D holds the previous entry |
| C is removed | A, B, D | C does not lead. Otherwise it first transfers leadership |

While the third entry is uncommitted, C or D may have the only log that can win an election. So both may
campaign, and a recovering node probes both, as long as the replacement is swapping. Other changes are refused meanwhile.

The primary enforces the smallest `maxmemory` and import budget among the members that have answered in the
last 2 s. A member that returns with a smaller limit still copies all data, and writes that grow memory get
`OOM` until its limit is raised.
