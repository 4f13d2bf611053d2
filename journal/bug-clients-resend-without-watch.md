# Client libraries resend a watched transaction without its WATCH

Fixed for redirects. **Open** for a lost connection and for a slot map that changes by other means.

**Found by** independent testers (models). Alice watches and reads a seat, and Bob buys it. Alice's connection is lost, or gets a
redirect. Her library sends `MULTI` to `EXEC` on another connection, and she overwrites Bob.

**Cause.** The libraries retry a request without the state of its connection. ioredis and node-redis do so after `MOVED` or `ASK` at
`EXEC`. They and redis-py also do so after a redirect of the read between `WATCH` and `MULTI`, which the new test showed.

**Fix.** A connection is not told to go elsewhere before it is told that its watch is over (`RedirectForm`). This covers `MOVED`, `ASK`,
`CLUSTERDOWN` and `READONLY`, also those that replace a deposed primary's held replies.

- `EXEC` returns null if this node cannot commit with the watched keys. The application starts again, and its `WATCH` is redirected.
- Null alone did not suffice. A former primary accepts `WATCH` after `READONLY`, so each attempt would return null there. The next
  `WATCH` of that connection therefore needs the primary.
- If the watched keys are served and another key is not, null would repeat forever. The reply is the redirect inside `EXECABORT`.
- Any other request gets that error too, once. Later ones are redirected, because ioredis applications start again without `UNWATCH`.

**Cost.** A watched transaction is still refused whole, but the redirect itself comes with the next `WATCH`, or inside an error. A read
that meets a migration or failover under a watch fails once, also if the watch was merely left over, and also with go-redis, whose
`Watch` would have repeated the whole function. Transactions without `WATCH` are unchanged.

## What no server can fix

The old node gets no chance to answer if the connection is lost (redis-py's cluster client, ioredis), or if the library learns of the new
owner from another request and sends `MULTI` there. The receiving node then gets the same bytes, on a connection without a watch, as from
a client that intends an unconditional transaction, which it must apply. No identifier links the two connections.

| Option | Why not |
|---|---|
| Remember the watches of a lost connection, and abort the next transaction on their keys | A killed node remembers nothing, unless each `WATCH` is replicated. Another client's transaction can come first and take the abort, and the resent one then succeeds |
| Abort all transactions without a watch on those keys for some time | It aborts unconditional transactions, whose callers do not expect null, and the resend has no time bound |
| Match connections by address or `CLIENT SETNAME` | All connections of a pool share both |

`ASSERT` and scripts carry their condition in the resent bytes. docs/clients.md says so.

**Tests.** `tests/clients/test_resent_transaction.py` runs redis-py, ioredis and node-redis through a migration and a failover. Without
the fix, 11 of its 16 races failed, and one client never reached the new primary. Its lost connection is expected to fail.
`tests/unit/node/transaction_test.cpp` has `WatchedExec*` and `ReplicaRedirectsTheWatchAfterAWatchedWrite`.
