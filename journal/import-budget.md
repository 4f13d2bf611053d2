# The import budget

## Problem

With thousands of flapping source connections, import state must not outlive its sources, and import
memory must stay within a budget on primaries and replicas, through failovers and rollbacks.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who holds a reservation | The job's replicated record. Totals are derived from the job table in each batch | An RAII object beside the record: undo, snapshots and replicas change records without running the code that would own it, so it would be a second copy to keep in step |
| The size of a command | Run it, measure, and roll back to the savepoint if it does not fit | An estimate from its arguments: `SETRANGE` and `COPY` stage far more than they carry |
| Sequence numbers | One record per source name, written once per batch | One write per command adds an effect to each. One record per job is rewritten whole for 2,000 sources |
| Deadlock at the budget | The youngest blocked import rolls back, but only if no memory is about to be freed | Including queued migrations among the victims: they hold no memory |

In a profile of 2 million `IMPORT APPLY ... SET` commands on a loaded machine, the handler, command
lookup, job lookup, sequence and budget checks took about 100 ns per command together. The table
lookups took more than twice that, so the bookkeeping was left simple.

## A wrong guess

The first version checked the budget only when a migration outgrew its reservation, and reported
reservations in `import_memory_bytes`. The randomized test, which checks the gauge on every node in
every step, saw up to 26,728 bytes under a budget of 24,576. A forwarded write overwrites a staged
value, and the old value stays allocated for undo until the batch commits, so a job can use more
memory than it has staged. Now every chunk is checked against the allocated bytes, a chunk that does
not fit waits while memory is being freed, and the gauge reports allocations.

A replica can apply a rollback and the next job's data faster than it frees in the background. Above
the staging limit it therefore frees synchronously.

## The merge stall

This describes the first version. [flat-tails.md](flat-tails.md) has the remedy.

Publishing merges the smaller table of each slot into the larger within one log entry. `IMPORT COMMIT`
took 6 ms for 500,000 keys into empty slots, 15 ms for 50,000 into 1 million live keys, and 101 ms for
500,000 into 500,000. A bounded stall needs storage to serve a slot from two tables while it merges
them in the background.

## Details as of 0.4.0: the budget

`import-budget` is set aside from `maxmemory`. The smallest member's limits apply to the shard.

- Seven eighths hold staged data until it is really freed, job and source records, reservations, and
  the fragmentation that unused serving memory cannot hold.
  One eighth is for buffered input. From half of that share (at least 2 MiB), sources are read one at a
  time, and one that stalls for 2 s is closed. Above it, the largest is closed with `IMPORTFULL`, so a
  single request must fit the share. This input does not count toward `max-input-memory`. Migration chunks that
  wait to be staged use the rest of that share. The target divides it among the windows of its incoming jobs, and drops a chunk that exceeds it,
  which the source sends again. Only a chunk with one element larger than the share is held beyond it, and alone.
  Uncommitted chunks keep at most half of the free staging memory for undo, so a chunk can take several commits.
- Sources have their own connections: a quarter of `maxclients` in addition to it, but at most a quarter of the clients'
  descriptors. A further source is closed with `IMPORTFULL`, and so is a new one while three quarters of the input share
  are used. At most 64 sources that have shut down their output still get their remaining requests run.
- At the budget, or if the keys would take the last tenth of the serving memory, `BEGIN`, `APPLY` or
  `COMMIT` answers `IMPORTFULL` with the figures. The job stays open.
- If several imports are blocked by the budget, or one blocks an older migration, the youngest rolls
  back. So does a committing import beside which its own slots can never fit, or whose slots have waited
  `import-idle-timeout-ms` for a budget that idle imports hold, or for their source while a migration is queued here.
- A migration reserves its size plus up to a quarter for growth, and queues in order
  (`waiting-for-budget`). The slots of a committing import take that import's position. One that can never fit fails with both figures: move fewer slots at once,
  or run `CONFIG SET import-budget` on each member of the target. A running migration fails once the
  served and arriving keys together exceed 95% of the serving memory.

`INFO import` shows `import_jobs`, `import_sources` (on the primary), `importing_slots`,
`migrating_slots` and `import_memory_bytes`, all 0 when no transfer runs, and `import_budget_bytes`.
