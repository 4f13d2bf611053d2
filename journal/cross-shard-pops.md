# Blocking pops across shards

## Problem

Celery 5.6, RQ 2.4 and Sidekiq 6.4 each stopped with `CROSSSLOT` on three shards. A worker waits for all its queues with one `BRPOP` or
`BLPOP`, and none of them puts a hash tag in the names. Celery fails even with one queue, because each priority is a list.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Require a hash tag or a slot group | Each library needs another setting, and all queues of an application share one shard |
| Send the pop to each shard in turn | After `RPUSH high` and `RPUSH low`, a worker can get the second job first, which one server never does |
| Run the whole command as a cross-shard transaction | It copies every list to the decider for each job, and fails once two of them exceed 1 MiB |
| **Find the first existing key, then pop it in a transaction that asserts that the earlier keys are absent** | Chosen. The transaction alone decides the result, so a stale probe costs only a retry |

- The first attempt takes the first key without a probe. That validates the arguments, and costs one round trip for the usual busy queue.
- A probe must wait without taking an element, which no command did. `AWAITKEY` is a read with the wait of a pop, so it shares the
  queue and the reservations of the other waiters, and the node's request path is unchanged.
- Repeating a notified probe would end its reservation before the pop, and wake the next worker for the same job. So the notified probe
  stays open, and a second one asks for the key. With 20 idle workers, a job causes exactly one probe.
- A blocking `XREAD` or `XREADGROUP` across shards is still refused. None of the tested libraries sends one.
- The first attempt has no earlier key to assert, so a node refuses it for a user with the transaction guard. The proxy then repeats it with
  `ASSERT key ANY`. `EXISTS` would skip the validation of the arguments while the key is absent, and an exemption for pops would weaken the guard.
