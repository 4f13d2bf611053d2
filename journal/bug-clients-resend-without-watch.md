# Client libraries resend a watched transaction without its WATCH (open)

**Found by** independent testers (models). Alice watches and reads a seat, and Bob buys it. Alice's connection is lost (redis-py's
cluster client, ioredis), or her `EXEC` gets `MOVED` or `ASK` (ioredis, node-redis). The library sends `MULTI` to `EXEC` on another
connection, and Alice overwrites Bob.

**Cause.** The libraries retry without the state of the connection. redis-py's `_reinitialize_on_error` raises `WatchError` for a
redirect, but retries after a connection error.

**Why a server cannot fix it.** The node receives the same bytes, on a connection without a watch, as from a client that intends an
unconditional transaction. No identifier links the two connections.

| Option | Why not |
|---|---|
| Answer a watched `EXEC` with null instead of a redirect | This would stop the resend after `MOVED` and `ASK`. But a transaction on a moving or foreign slot is required to get a redirect. It does not help after a lost connection, which gets no reply |
| Remember the watches of a lost connection, and abort the next transaction on their keys | A killed node remembers nothing, unless each `WATCH` is replicated. Another client's transaction can come first and take the abort, and the resent one then succeeds |
| Abort all transactions without a watch on those keys for some time | It aborts unconditional transactions, whose callers do not expect null, and the resend has no time bound |
| Match connections by address or `CLIENT SETNAME` | All connections of a pool share both |

So the case of a lost connection is impossible to fix in the server, and that of a redirect follows from a requirement.

**Way around it.** `ASSERT` and scripts carry their condition in the resent bytes. docs/clients.md says so.

**Test.** `test_watched_transaction_fails_after_a_lost_connection`, with redis-py, is expected to fail.
