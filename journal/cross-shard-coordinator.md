# The proxy as the coordinator of cross-shard requests

**Problem.** Through a proxy, keys of several shards got `CROSSSLOT`. The nodes now offer parts (`transaction/part_protocol.h`). The proxy must
split requests, retry conflicts and keep a pipeline's order, on connections that carry hundreds of requests at once.

## Where the decision is sent

| Option | Result |
|---|---|
| An operation that runs alone on its connection, like `KEYS` | Not built. Two commits of about 2.5 ms each limit a connection to 200 checkouts/s |
| All parts on circuits of their own | Not built. It needs a second copy of the outcome query, the script loading and the retry rules, and nothing orders two checkouts on one counter |
| **The decider's part is the `PendingRequest` itself** | Chosen. It is held while the participants prepare on their own circuits, and then is an ordinary write |

The price is head-of-line blocking. A decision can wait behind a plain request that waits for a lock, so two connections can deadlock until the
prepare's timeout of 250 ms. A decision that is not yet sent gives up its locks after 100 ms. One that is sent cannot.

## Order

Order per shard would make each checkout wait for every earlier one that shares any of its three shards. With 15 in flight on 120 shards,
about two in three would wait, and the chains grow faster than commits end them (an estimate). Order per slot fails in the same way
on a hot event's hash tag. So `KeyOrder` orders by key, and a pipeline records keys only while it has an unanswered cross-shard request. Keys on the decider
need no wait, because the circuit orders them. Neither do shared exports with one decider: `PipelinedCheckoutsOnTwoHotCountersOverlap` runs 200
such checkouts in less time than 20 single ones.

## The first failed command

The design allowed the error of any failed part. That breaks the documented retry: after an applied attempt, both `ASSERT order ABSENT` and
`ASSERT hold EQ` fail, and reporting the second tells a buyer that a bought seat is lost.

| Option | Result |
|---|---|
| A failed participant keeps its locks and votes "failed" | Not built: a new state on the nodes |
| Run the commands before the failed one again | Not built: the failed shard would have to decide, which locks the hot key |
| **Retry with the failed shard's keys exported** | Chosen. The decider finds the error under all locks, and commits if it has gone. It costs one more commit, unless the failed part has all earlier commands |

Wrong guess: that a single command may report any piece's error. The differential test showed `XREADGROUP` naming the second missing stream.
Also missed at first: a node refuses `RANDOMKEY` beside exported keys, so a transaction with a pinned decider shares no counter.

## Blocking commands

They still need one shard. Running `BRPOP` as a transaction would copy whole queues, and fail at 1 MiB each, which is just when workers are behind.
Waiting also needs a request that observes a key without taking an element, which nodes lack.

## Measurements

The on-sale through one proxy: 12 shards on three cores, 75,000 operations/s, `--scan-share 0`, one run of 3 s each on a loaded machine.

| Checkouts | Server µs per operation | Proxy µs | Checkout p50, ms | p99 |
|---|---|---|---|---|
| On one shard | 14.4 | 7.8 | 3.8 | 9.5 |
| `--cross-shard` | 17.2 | 8.1 | 7.7 | 17.2 |
| With one hot counter | 16.9 | 8.3 | 7.3 | 16.6 |
| With two | 16.3 | 7.8 | 8.1 | 15.6 |

At twice the rate and the default `--scan-share 0.05`, two of three cross-shard runs did not finish in 22 s. `SCAN` and `RANDOMKEY` then waited for all
locks of their shard, and with two hot counters failed beside the exports. In the third, `find_first_unanswered` led the proxy's profile with 7%, because each held
request skipped the answered ones again. The pipeline now outputs those first. That gain was not measured by itself.

## Details as of 0.4.0: how it runs

One shard, the *decider*, runs last and takes no lock. Its log entry commits the transaction. Each other shard first runs its commands, logs their
effects and locks their keys, and applies the effects when the decider says so. If the proxy dies, those shards ask the decider after
250 ms. The decider is the shard of the key that the proxy's recent transactions have written most often, or else of the first written
key. So one counter in every checkout is never locked. Further hot counters (`INCR`, `DECR`) share their lock among the transactions of one decider.

| Commands | Run |
|---|---|
| On one shard | There |
| `MGET`, `MSET`, `DEL`, `UNLINK`, `EXISTS`, `TOUCH`, `XREAD`, `XREADGROUP` | Split by key |
| Others with keys on several shards, such as `RENAME` or `SUNIONSTORE`, and scripts | On the decider, with a *copy* of each key of another shard |
| Without keys, such as `PUBLISH` | On the decider |
| `SCAN`, `KEYS`, `DBSIZE`, `RANDOMKEY`, `FLUSHALL` | On the shard of the first key, which they cover. It decides, so put the hot counter first: one elsewhere is locked |

The proxy sends a connection's requests for one shard in order. So a decision can wait behind a request that waits for a lock. If two connections
wait for each other in this way, the 250 ms timeout ends that, and both transactions are retried. A request that
is retried after a conflict delays its connection's later transactions with the same decider. If it times out, those fail at their first failure on its shard.

A read-only request without a script takes no lock and logs nothing. It reads the shards, and then confirms that nothing has changed. After two
failures it uses locks. cross-shard-protocol.md has the protocol and the limits of a node.
