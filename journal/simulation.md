# Whole-cluster simulation

## Problem

Consensus, the restart rule and the handoff interact in ways that the tests of one layer do not reach.
The check had to be cheap enough for 100,000 seeds, and sound when outcomes are unknown.

## Checker options

| Option | Verdict |
|---|---|
| Search for a linearization | Exponential in the unknown outcomes, which are a fifth of all operations here |
| Compare with the nodes' own logs | Cheap, but trusts the code under test |
| Let every write append its ID to a key | The final value is the order. Linear time, and uses only replies. Chosen |

Expiry makes replies depend on a time that the client does not know. Holds therefore change only after
an ASSERT, so the state does not depend on it, and the checker gives each operation the earliest time
that explains its replies. A revived key is an operation for which no such time is left.

A seed costs about 0.13 CPU-seconds.

## What it found

| Seeds | Failure | Cause |
|---|---|---|
| 7 of the first 1,000 | Two owners of a slot, and one lost write | The target of a migration took its ownership from gossip before it had activated |
| 10 of the first 1,000 | A hold lived after its deadline | A new primary with one wrong clock in view set the shard time from it |
| 1 of 10,000 | The healed cluster refused a read | A stopping node won an election and then exited as the primary |
| 1 in two CPU-hours | A hold lived after its deadline | A delayed clock sample set a new primary's time; see shard-clock.md |

After these fixes, 100,000 fresh seeds passed.

## What it missed at first

- With the quorum round for reads removed, 3,000 seeds passed. With 40% writes, a cut-off primary has an
  uncommitted write within milliseconds, and every later read waits behind it. 15% of seeds now have one
  intermittent writer, and the bug is found after 250 to 1,600 seeds. A scripted test covers it too.
- Reporting an expiry without committing the time is still not found by 3,000 seeds. It needs a
  successor whose clock is behind by more than the failover takes. A scripted test covers it.
- An iteration takes no simulated time, so a clock read before `recv` looked correct. The 150 ms
  tolerance also hid a shard clock that lagged by the queueing delay. Tests on real processes found both.
