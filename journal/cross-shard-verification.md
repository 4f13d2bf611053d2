# Verifying cross-shard transactions

A fractured read or a half-applied checkout needs a precise interleaving of three shards and a proxy. So the checks were
written beside the protocol, from its description, and not after it.

## Flaws in the design

| Flaw | Consequence | Rule |
|---|---|---|
| Only write-locked keys were protected from expiry | `ASSERT hold` takes a read lock. A local read reports the hold expired, and a decider whose clock is behind then sells it | Every access to a locked key with an expired part waits. `BUG_EXPIRES_UNDER_READ_LOCK` has the counterexample |
| Replicas ignored locks | One `MGET` on a replica shows a later local write without an acknowledged, unresolved transaction. That is no prefix of any serial order | Replica reads wait for write locks too |
| Any failing part could supply the error | After an applied attempt, the documented retry fails both `ASSERT order ABSENT` and `ASSERT hold EQ`. Reporting the hold tells a buyer who has the seat that it is lost | The lowest failing command is reported |
| A recovered decider reused sequence numbers | The participant skips new outcomes as duplicates | The numbers contain the recovery epoch |
| A recovery was to list IDs | Once all shards have deleted a transaction's records, none has its ID | Gaps in the sequence numbers are listed by count |

## Choices

- **Models.** Recovery needs a saved copy of a shard's state, so it has its own model, without speculative state. With that
  split, the largest search has 5.2 million states. A first version compared the shards' tables in the CLI while the recovered shard
  awaited its plan. It passed too and needed no stored list, but the list would have been lost with an interrupted command.
  A wrong guess: accepting a vote of an earlier epoch does not make the list incomplete. It breaks a transaction that commits
  after the recovery, which needed its own assertion.
- **Blind writes.** The history checker needs no search because each write returns the version that it replaces. `MSET` returns
  nothing, so each client owns the registers that it overwrites, and abandons them after an unknown outcome.
- **Hot counters.** A hash with one field for each worker would have reused the on-sale's counter model, but its export grows
  with the workers. The counter is one string instead. Reports merge its value by maximum, and the sum of all `INCR` replies
  must be n(n+1)/2, so several generators need no coordination.
- **Backups.** Draining the prepares before the cut would lengthen the pause by two commits, and would fail while a decider is
  unreachable. The CLI instead appends the committed parts to each stream after the cut.

## Findings in the code

- Every stale vote doubled the prepare's timeout, also one with an expired key. That repeats while two clocks differ, so a proxy that
  then died held locks for over 2 s. The simulator found it without any node fault. Only a timeout doubles it now.
- Three of the first four runs of the fault scenario without hot keys failed, one with a checkout stall of 50 s. The proxy exported a counter beside
  `RANDOMKEY` or `SCAN`, the decider answered `CROSSSLOT`, and the generator repeated those for 30 s. Such a decision also waits for
  all locks of its shard while it holds its own elsewhere, which may have spread the stall.
- Each part runs at its own shard's time. The reference keyspace of `all-commands` has one clock, so that workload stays on one shard.
- The simulator finds eight seeded bugs within 40 seeds each. It did not find a hold that expires under a read lock in 25 s,
  because the deadline must fall between a prepare and its decision. Only the model is known to catch that one.
- In the second half of a million transactions with proxies killed, the nodes' heaps of 6.4 to 8.5 MB grew by 0.4 to 1.1 MB.
  The cause was not identified, and a longer run should show whether the bounded reply history explains it.
