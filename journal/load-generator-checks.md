# Checking every answer at full load

## Problem

The headline figure counts correct operations, so the load generator must check answers at a million
operations a second per core. It must also never report a violation that did not happen, although
replies get lost, primaries change and slots move.

## Options

| Option | Decision |
|---|---|
| Record a history and search for a linearization afterwards | Not for this tool: a ten-minute run at the target rate has 900 million operations. `tools/checker` does it at low rates |
| One model shared by all threads | Rejected without measuring: it needs a lock on the hottest keys, and cannot span machines |
| Keys with one writing thread, each with a lower and an upper bound | Chosen. A check is a few comparisons |

Seats are the exception, because a check for double sales is empty unless buyers compete. One buyer
in ten asks for a seat whose number is the current 20 ms period, in one of the four busiest sections.
All processes derive that from the common start time. No shared state is needed for the check
either: if a seat is sold twice, the first buyer's audit finds another order's token in it.

## Cases that would have given false violations

These came from reasoning about a request that is still in a paused server's socket buffer after the
client has closed the connection. It can run at any later time.

- **Retrying a cart write and continuing.** The old request can overwrite a newer version. A cart
  with an unknown write is therefore only read from then on.
- **Retrying `SET NX` with the same token.** The old request can recreate a hold after its checkout.
  Only checkouts and reads are retried.
- **Regrouping a checkout under a new order key.** Both orders could apply. The retry keeps the key
  and drops seats, so its conditions are a subset of the first attempt's. At most one attempt
  applies, and the order's value says which. If the retry is declined, the first attempt must fail
  on the same condition whenever it runs.
- **One connection per node with `READONLY`.** After an unnoticed failover, a read meant for the
  primary is served by a replica and looks like a lost write. Connections for primary traffic never
  send `READONLY`.
- **Reading keys that another process preloads.** It may be late. Each process reads its own.

A monotonicity check per key has little power with hundreds of connections, since one connection
rarely reads a key twice. So each connection also remembers when the latest write that it has shown
began, and must show every write that had committed by then, on any key.

## Evidence

`tests/unit/bench` runs two processes against a reference store. The network refuses 5% of requests,
breaks a connection about every 12 operations, runs most requests of broken connections later, lets
the replica lag and moves slots. A correct store gave no violation in 40 seeds of 10,000 operations.
Each of 24 injected bugs gave the expected kind of violation.

Against real servers, 40 s at 40,000 operations/s with a random node killed or paused every 2 s, 110
migrations, 104 import jobs and a 150 ms reply timeout left 518 writes with unknown outcome and gave
no violation.

With all checks, one generator core ran 1.2 and 1.3 million operations per CPU-second in two closed
loops with batches of about 200, on a machine that was busy with other work.
