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
