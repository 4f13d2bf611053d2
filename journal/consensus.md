# Consensus

The primary executes before it logs, and a restarted node cannot trust its disk. We found no Raft library that
supports either, so `src/replication` is our own.

## Decisions

- **No retransmission timer for entries.** A heartbeat names the last entry sent, so a loss shows as a
  rejection. A timer would resend megabytes to a replica whose disk is merely slow.
- **One step to find the common prefix.** A rejection carries the replica's last and commit positions. If the
  last conflicts, the commit position matches, and at most the uncommitted tail is resent.
- **A node without a state freezes its log.** Letting it accept entries during a snapshot could give it the
  longest log. It could then neither lead nor vote for anyone. It discards its state only if it lacks a
  committed entry, so with a frozen log it never blocks a viable candidate. The same test stops a delayed
  chunk from wiping a healthy replica.
- **A snapshot can depend on its own receiver.** Its position is speculative, and with the other replica dead
  only the receiver could commit it. Such a member does not count for check-quorum: the primary steps down,
  rolls back, is elected again and sends committed state.

## Faults that tests found

| Fault | Found by | Fix |
|---|---|---|
| The founder applied a shard's first entries before they were durable | Power loss during bootstrap | They commit after the write |
| With every disk full, clients got no reply at all | Real processes | Step down when nothing commits |
| Ten concurrent 60 MB writes caused an election: heartbeats queued behind them | Real processes | Part of a message counts as contact |
| A copy of another node's directory ran under that identity | Real processes | The server compares the recorded address |

## Seeded bugs

Each was inserted alone. The random test ran until its first failure, for at most 3,000 seeds.

| Bug | A scripted test failed | First failing seed |
|---|---|---|
| A barrier accepts an earlier entry | yes | 1 |
| A snapshot counts before its position commits | yes | 3 |
| The primary trusts its own wall clock | yes | 3 |
| A replica serves without a state | yes | 6 |
| A round is confirmed without a quorum | yes | 8 |
| A node votes below its floor | no; one was added | 10 |
| A replica acknowledges before its sync | yes | 89 |
| A disk without a marker is trusted | yes | 100 |
| An earlier term's entry commits by counting | no; one was added | 972 |
| Commit ignores the primary's sync | yes | 1,251 |
| A vote is sent before its sync | yes | 1,571 |
| A former incarnation's acknowledgement counts | yes | none |

Neither kind of test would have been enough alone.

## Details as of 0.4.0: commit

The primary appends each batch of writes as one entry, and sends the same bytes to its disk and to the
replicas. An entry commits when the primary and a majority of the voters hold it durably. Each node has one
log write in flight, and whatever arrives meanwhile forms the next.

| Mechanism | Behaviour |
|---|---|
| Messages | At most one per replica and loop iteration. The commit index, quorum rounds and barriers travel with entries. A commit index that finds no message for 2 ms is sent alone |
| Slower replica | Members outside the fastest quorum get small batches once per four times `--replica-coalescing-us`, so their reads lag by that much more. If the faster replica acknowledges nothing for one such interval, they get everything at once |
| Congestion | While a message is unacknowledged, the next small one follows no sooner than 1/16 of the smoothed round trip. So longer queues get fewer packets |
| Flow control | 8 MiB in flight per replica. The primary stops executing writes once its uncommitted log holds what it has lately committed in 500 ms, but at least 512 KiB and at most `--max-uncommitted-size`. Heavy writers wait from half of that window, and while a responsive voter is over 16 MiB behind |
| Loss | A replica rejects the next message, a heartbeat at the latest, and the primary rewinds |
| Catch-up | From the log in memory, up to `--repl-backlog-size` and one entry, otherwise by snapshot. The disk is read only at startup |
| Primary reads | Released after a quorum answers a round that began after the request. There is no lease |
| Replica reads | Served while the replica has applied all that was committed `--replica-read-timeout-ms` ago. That time counts from its own clock readings that a heartbeat has echoed. A learner, or a replica whose wall clock has counted more, first takes a read index |
