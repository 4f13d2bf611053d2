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
- An attempt is a transaction, so its reply is logged and survives a failover, unlike that of a pop on one shard.
- A blocking `XREAD` or `XREADGROUP` across shards is still refused. None of the tested libraries sends one.
- The first attempt has no earlier key to assert, so a node refuses it for a user with the transaction guard. The proxy then repeats it with
  `ASSERT key ANY`. `EXISTS` would skip the validation of the arguments while the key is absent, and an exemption for pops would weaken the guard.

## Contention

50 workers without any work pop from three lists on three shards, through one proxy, with `durability replicated`. Three unpipelined
producers feed them. Each cell has the range of jobs per second in two or three runs on a shared machine, and the cross-shard attempts for each job.

| Version | Pushes to the last list | Pushes to all lists |
|---|---|---|
| First | 4,080-4,090; 3.4 | 970-1,270; 5.1 |
| A new probe skips reserved elements | 4,920-5,500; 1.0 | 1,150-1,270; 7.5 |
| Also, a failed `ASSERT` ends the attempt | Not affected | 2,850-2,960; 6.6 |

One list on one shard gets 5,800-7,000. With a backlog, the first list gives 37,000-55,000 jobs per second, the last 14,000-15,500, and a single list 50,000-62,000.

- A worker that returned from a job saw the element that another had been woken for, and both locked the earlier keys. A probe now sleeps
  instead, unless the pop's timeout is so short that an unused reservation could outlast it.
- To name the first failed command exactly, the coordinator repeats a transaction with copies of the failed shard's keys. That copied the lists, and a pop does not need the name.
- The remaining attempts fail because an earlier list has an element that its own worker has yet to pop. Ignoring reserved elements
  in the assertion would avoid that, but would break the order of the keys if that worker leaves.

Ten workers on two proxies took 14,913 jobs from four lists during 13 kills, 12 pauses and up to 25 migrations, without a loss, a duplicate or an error.
