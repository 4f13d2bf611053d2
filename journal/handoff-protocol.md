# The slot handoff

## Problem

Two Raft groups must agree on which of them owns a slot, without a coordinator, while either can
fail over and messages can arrive arbitrarily late. Writes to the moving slots should stop for a few
commits only. The protocol is in docs/internals/transfers.md. The choices below were made by reasoning and
model checking. The rejected options were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who names a job | Always the source; a target only requests an offer | The requester: a late duplicate of its request would reopen an ID for which "unknown, so aborted" is already in flight |
| Target dies while the slots are frozen | Resume writes after 250 ms; a later chunk revokes the seal | Waiting stalls checkouts for a whole election. Aborting copies everything again |
| "I have no such job" | Two messages: refusal and confirmation | One message: a late refusal would confirm a handoff, and the source would then abort the prepared target. Spin finds that trace |
| Late duplicate offers | The slot's epoch, which outlives ownership | The job history alone: it is bounded |
| Retransmission | Only after a heartbeat, sent behind the data, shows a gap | On a timeout: a slow commit would resend the whole window |
| Window | 2 MiB for each target | For each job: with many jobs, a sealed chunk would queue behind all their windows |
| Clock check | Each side checks only that the other is not ahead | An absolute difference: a delayed message would look like skew |
| Finding the peer's primary | Control messages go to all members; data goes to the sender with the highest term | The cluster map's primary, which may be stale |

## A wrong guess

`find_owner` answered from the log for owned slots and from the cluster map for the rest, on the
assumption that the map could not name this shard for a slot that its log lacks. It can: the source
publishes its handoff before the target activates. In that interval a third shard's `IMPORT COMMIT`
asked the target for the slot, and the target handed off an empty slot that it did not own. The
randomized test found two owners at its 28th seed, and the cluster simulation found them too. The
Spin model could not, because it has one migration and no map. Now only the log can name the local
shard, and creating a job asserts ownership.

## Evidence

Spin explores 10.1 million states without an error (2 attempts, 3 chunks each), and finds each of 7
seeded bugs. 4,650 seeds of the randomized test pass. Bugs seeded in the code:

| Bug | Caught by |
|---|---|
| The source forgets an unconfirmed handoff | A scripted test and the randomized test |
| The target activates before the handoff time | Both |
| An aborted import keeps its staging area | Both |
| Import sessions survive a change of term | The randomized test |
| No epoch check on offers | A scripted test that first evicts the history |
| The source accepts `prepared` with chunks outstanding | None. The check is redundant: the source freezes again only after the revocation is acknowledged, and ignores older progress |

## Speed

The goal was 1.6 million 100-byte keys/s and a 20 ms stall. The first figures, 448,000 to 659,000 and
20 to 42 ms, were taken with six nodes on three cores at a load average near 100. Under those
conditions the event loops used 490 to 780 ns of CPU per key on the source and 650 to 960 ns on the
target, which would allow 1.0 to 1.5 million keys/s with a core each. The largest item of the profile,
with the logs on tmpfs, is the kernel zeroing new pages (22%). The lowest stall seen was 7.8 ms.
