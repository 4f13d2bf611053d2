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

## Forced recovery

Making the chosen node's log authoritative would lose acknowledged writes whenever the operator picked the
staler survivor. The command waives the missing voters instead, and takes the newest log that answers.
