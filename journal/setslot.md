# SETSLOT runs the one migration job

## Problem

`CLUSTER SETSLOT` stepped a job through states in which it waited for an operator. `MIGRATING` froze the slot until `NODE`, for up to 30 s.
`valkey-cli --cluster reshard` sends `MIGRATE` between the two, so it stopped at the first slot with a key, with status 0. The waiting states
also outlived forced recoveries on either side, which caused three known issues.

## Options

| Option | Result |
|---|---|
| Implement `MIGRATE` | Rejected: a slot split between two shards breaks transactions, and needs a second transfer mechanism |
| Keep the steps, and report no keys for a frozen slot | Rejected: a killed tool still stops writes for 30 s, and the waiting states stay |
| `MIGRATING` runs the whole job | Chosen. The tool then finds no key, and its `NODE` commands only check the owner |

With it, the tools of Valkey 9.1, Redis 8.8 and Redis 6.2 reshard and rebalance under writes without losing one.

## Consequences

- An operator cannot roll back after `MIGRATING` has answered, only migrate back.
- `IMPORTING` asks no other shard, so a slot group or a reserved slot is refused by `MIGRATING`. redis-cli 6.2 drops that error's text, so the source logs it.
- A stored job that had only `IMPORTING` is cancelled. One that had `MIGRATING` finishes, or rolls back if the shard is not upgraded yet.
  The fields of the steps remain in the records as `RetiredField`, because a struct's layout is its format.

## Holding a handoff in tests

About 40 tests used the steps to hold a frozen slot and a prepared target. A cut link cannot do that, because both states last one round trip.
`debug-paused-handoff-slots` makes the source withhold its approval, and nothing else. It is empty by default, since it stops the
slots' writes for as long as it is set, and is only for tests.
