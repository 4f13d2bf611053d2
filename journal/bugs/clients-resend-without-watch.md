# Client libraries resend a watched transaction without its WATCH

**Open.** The fault is in the libraries.

**Found by** independent testers (models). Alice watches and reads a seat, and Bob buys it. Alice's connection is lost, or gets a
redirect. Her library sends `MULTI` to `EXEC` on another connection, and she overwrites Bob.

**Cause.** The libraries retry a request without the state of its connection. ioredis and node-redis do so after `MOVED` or `ASK` at
`EXEC`. They and redis-py also do so after a redirect of the read between `WATCH` and `MULTI`, which the new test showed.

## The attempt, which was undone

Commit e83d192 gave a connection with a watch a null `EXEC`, or the redirect inside `EXECABORT`, instead of the redirect itself. With it,
redis-py, ioredis and node-redis passed 16 races with a migration or failover, of which 11 had failed. It was reverted:

- The customer's promise is that such a transaction is refused *with a redirect*.
- Programs that follow the released manual, and go-redis, which is correct, got a new error for a read after `WATCH`.
- It protected only a client that has no other traffic. A busy one learns of the new owner from another request, as below.

## What no server can fix

The old node gets no chance to answer if the connection is lost (redis-py's cluster client, ioredis), or if the library learns of the new
owner from another request and sends `MULTI` there. The receiving node then gets the same bytes, on a connection without a watch, as from
a client that intends an unconditional transaction, which it must apply. No identifier links the two connections.

| Option | Why not |
|---|---|
| Remember the watches of a lost connection, and abort the next transaction on their keys | A killed node remembers nothing, unless each `WATCH` is replicated. Another client's transaction can come first and take the abort, and the resent one then succeeds |
| Abort all transactions without a watch on those keys for some time | It aborts unconditional transactions, whose callers do not expect null, and the resend has no time bound |
| Match connections by address or `CLIENT SETNAME` | All connections of a pool share both |

`ASSERT` and scripts carry their condition in the resent bytes. docs/guide/clients.md says so.

**Test.** `tests/clients/test_resent_transaction.py`, which passes with the transaction guard. Without it, ioredis and node-redis overwrite the seat after a redirect and
after a new slot map, and ioredis also after a lost connection to a node or a proxy. The same program passes without a fault.
