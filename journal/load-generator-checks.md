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

## Details as of 0.4.0: workload

Each slot is one section of a stadium. Sections are drawn from a Zipf distribution (exponent 0.9),
and other sections become the busiest every 2 s. Arrivals are Poisson, 1.5 times as frequent during
100 ms of each second. Value sizes are log-uniform from 16 to 256 bytes. There are three reads for
each write, and 70% of reads go to replicas. A transaction counts as one operation.

| `--mix` name | Of 300 | Request |
|---|---|---|
| `read-catalog` | 80 | `GET` of one of 500,000 preloaded keys per shard |
| `read-cart` | 60 | `GET` or `HGETALL` |
| `read-hold` | 45 | `GET`; a quarter go to short holds near or past their deadline |
| `read-counter` | 30 | `GET` |
| `read-order` | 10 | Read-only `MULTI` over a recent order and its seats |
| `sample` | 0 | `RANDOMKEY` or `SCAN` alone |
| `hold` | 38 | `SET NX PX` for 10 minutes; for 500 ms for 10% of buyers |
| `renew` | 3 | `SET IFEQ PX`, preferably of a short hold in its last 20 ms |
| `release` | 1 | `DELIFEQ` |
| `write-cart` | 15 | `SET` or `HSET` |
| `increment` | 8 | `INCR` |
| `checkout` | 10 | The transaction below; 5% end with `RANDOMKEY` or `SCAN` |

A buyer holds two to four seats in slots of one shard. One buyer in ten competes for a seat with
all other threads and processes. A write that has nothing to act on becomes a `hold`, and such a
read becomes a `read-catalog`, so give `hold` at least four times the weight of `checkout`.

```
MULTI
ASSERT order ABSENT
ASSERT hold EQ token        for each seat
ASSERT sold ABSENT          for each seat
MSET order seats sold order-token ...
DEL hold ...
INCRBY sales count          for each section
EXEC
```

A checkout whose reply is lost is repeated, and the first `ASSERT` makes that safe. If a migration
splits its slots, it continues as one order for each shard, and its latency covers all of them. Any
other write with an unknown outcome is not repeated, and does not count as a completed operation.

## Details as of 0.4.0: checks

Each thread keeps lower and upper bounds for its own keys. A write with an unknown outcome widens
them for good, because it may still be applied at any later time.

| Violation | Reported when |
|---|---|
| `seat_sold_twice` | A seat of a confirmed order belongs to another order |
| `lost_write` | A primary lacks an acknowledged or previously read key, hold, order, cart version or increment |
| `phantom_write` | A refused write took effect, or a counter exceeds the increments that were sent |
| `expired_hold_seen` | Any node returns, lists, renews or sells a hold after its deadline |
| `revived_hold` | A primary returns a hold that was deleted or seen absent |
| `backward_read` | A connection returns an older value than before, or lacks a write that committed before another that it has shown, on any key |
| `partial_transaction` | An order and its seats disagree within one read-only transaction |
| `partial_import` | A key of a committed job is missing, or a key of any other job is visible |
| `wrong_reply` | A reply has the wrong form, or a value that no one wrote |

Limits of the checks:

- Deadlines are known within `--expiry-tolerance-ms` (50) plus 0.1% of the lifetime. Raise it by
  the difference between the shards' clocks when slots migrate between machines.
- A thread can judge only its own holds in the results of `SCAN` and `RANDOMKEY`, and does not check
  that the node owns the listed keys.
- Through a proxy, `backward_read` compares only keys of the same slot.
- Memory grows by about 3 MB for each million operations, since the audit needs every hold and order.

## Details as of 0.4.0: scenarios

| Scenario | Options |
|---|---|
| A hot event on the first of three shards | `--slots 0-99 --burst-factor 3` |
| Expiry under migration | `--slots 0-599 --migrate-slots 300 --migration-pause-ms 20 --scan-share 1 --short-hold-share 0.3 --mix hold=300,checkout=70,renew=100,sample=10` |
| Imports of ten times a 64 MB budget | `--import-bytes 2gb --import-job-bytes 640mb --import-connections 2000 --import-flap-share 0.5 --import-abandon-share 0.3` |
| Read-only transactions and writes on replicas | `--replica-read-share 1 --replica-write-share 1 --mix read-order=60` |
| A failover at high resolution | `--rate 100000 --interval-ms 50 --json` |
