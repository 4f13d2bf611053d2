# Liveness of cross-shard transactions

All figures are single runs of 3 s: 12 shards, two proxies, 150,000 operations/s offered, on a heavily loaded machine.

## Listings beside two hot counters

**Problem.** `SCAN` and `RANDOMKEY` cover the shard of the first key, which therefore decides. Such a checkout locked the second counter
exclusively, and the other checkouts might have the other counter's shard as their decider.

| Option | Result |
|---|---|
| Before | 88,000 operations/s, checkout p99 5.8 s |
| **Listings skip borrowed slots, and the sketch prefers the hot key that pins deciders** | Chosen: 150,000/s, p99 30 and 32 ms. The two parts, and the change to waiters below, were not measured separately |
| The first hot key of each request decides | Not built: two orders of the same counters would conflict for ever |
| A listing covers whichever shard decides | Not built: a `SCAN` cursor would change its shard with the load |
| A listing runs on a participant | [Built and undone](bugs/listing-locks-hot-counter.md): its range locks caused stalls and refusals. Only this also helps when the first key is not hot |

The preference is local to a proxy. Proxies of which only some see listings can select different deciders, and their transactions then conflict.

## Waiters

Each unlock ran every waiter of the key again, although only the first could get an exclusive lock. A waiter now records its `LockRequest`,
and runs only if that is compatible with the holders, or if wait-die refuses it. An unlock still compares each waiter's record, so that
cost remains linear. The wait-die check follows the whole pass, because a later sharer can be older than an earlier waiter.

## Waits that only a timeout ends

- A decision behind a waiting request on its circuit [waits for 60 ms](bugs/pipelined-decisions-deadlock.md).
- A sharer that yields to an exclusive waiter ignores wait-die, and gives up after 50 ms. Refusing it at once would retry every checkout in
  flight at each plain write of a hot counter.

## Ticks

A checkout waits for a tick twice: with its prepares and with its decision. Only a server that reads its proxies between ticks can avoid the
second wait. `--batch-interval-us` shows the cost of that, with one hot counter:

| Tick | Server µs per operation | Checkout p50, ms |
|---|---|---|
| 2 ms | 14.9, 15.0 | 8.2, 11.4 |
| 1 ms | 18.1, 17.7 | 9.7, 7.4 |
| None | 27.8 (saturated), 23.2 | 836, 7.8 |

The gain in latency was below this machine's noise, and the cost was over half more CPU time, so decisions still wait for the tick.
