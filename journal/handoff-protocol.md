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

## Details as of 0.4.0: the handoff protocol

The source S decides alone. The target T stages the data and follows. A node holds each message until
the state that it describes is committed. From format version 3, the sealed chunk and its unacknowledged predecessors leave at once, so the
commits of step 3 overlap. Messages may be lost, repeated, reordered or late.

| Step | S commits | Message | T commits |
|---|---|---|---|
| 1 | `copying`, attempt *n* | offer → | `queued`, then `receiving` with a reservation |
| 2 | | numbered chunks →, ← progress | Each chunk, with the chunk count and a running digest |
| 3 | `frozen`, once T has acknowledged the bulk | sealed chunk → | `prepared`, if key count and digest match |
| 4 | The handoff at a higher epoch, or an abort | decision → | The activation, or the rollback |
| 5 | The end of the job, which deletes the retained keys | ← confirmation | |

For `IMPORT COMMIT`, T first asks S for an offer. The decision carries the
slots' groups, import records and import hashes.

| Event | Result |
|---|---|
| T fails over | The new primary continues at the committed chunk |
| S fails over before deciding | The new primary resumes writes and copies again as attempt *n* + 1 |
| T has not prepared within `migration-freeze-timeout-ms` (250 ms) | S resumes writes and revokes the seal with a further chunk. It freezes again, with twice the timeout, once T has acknowledged that |
| S or T has a forced recovery | It takes no further step, and a slot plan ends the job |
| The link between the primaries breaks | Messages take another path |
| Silence for `migration-timeout-ms` (10 s) | S aborts, unless it has decided. T rolls back, unless it is prepared |
| T asks about a job that S does not know | Abort. S forgets a handoff only after T's confirmation |
| An offer arrives after its job has ended | T refuses it by its history or by the slots' epochs, or opens a job that S then aborts |

`models/handoff.pml` checks with Spin that these rules and the slot plans are safe, and that a handoff finishes with any one
link broken. `tests/unit/transfer` checks the code against a model of the keys, under failovers and message faults.
