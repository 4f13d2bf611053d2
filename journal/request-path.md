# Request path: speculative execution and one release pipeline

## Problem

A reply may leave only after two nodes hold everything it could have observed. The node must still
batch, must have no I/O inside it, and must roll a transaction back.

## Options

| Option | For | Against |
|---|---|---|
| Log commands, execute after commit | No undo for failover | Every replica parses and executes; RANDOMKEY, scripts and relative deadlines must be made deterministic; transactions need undo anyway |
| Execute first, log effects, hold replies | Replicas only apply; one undo mechanism serves EXEC and failover | Memory is speculative, so everything derived from it must be held |

The second was chosen on reasoning, not measurement: undo was needed either way.

## What followed from it

- Transfer messages may carry only committed facts. A second, committed copy of the job table was
  considered and dropped. Holding those messages in the pipeline that holds replies gives the same
  rule with no code in the transfer layer, and also gives "only a quorum-confirmed primary may say that a
  job is unknown".
- Job state is stored as control records inside the keyspace, so that undo, replication and snapshots
  exist once.
- A request that waits is not stored in parsed form. It stays in the input buffer and is parsed again.
  That costs one more parse per wake-up and removes every continuation object. Handlers that wait
  (IMPORT COMMIT, SETSLOT, WAIT) had to be idempotent anyway.
- Held replies have their own buffer per connection. With one buffer and a release offset, replacing
  the replies of a deposed primary would move the rest of the buffer once per reply. In the common case
  the two buffers are swapped and nothing is copied.
- OK and QUEUED need no commit, but sending them at once would cost each pipelined checkout a second
  send. They are delayed while the connection has a held reply.
- A queued command is resolved again at EXEC, which hashes its keys twice. The queue then owns plain
  bytes, and no SlotKey outlives the buffer that it points into.

## A wrong assumption

The server first read the clocks once, before receiving. A process descheduled between that reading
and `recv` ran requests at a time before they were sent, and returned an expired hold. The simulator
could not see this, because there an iteration takes no time. A test that pauses real processes did.
The clocks are now read again after the input.
