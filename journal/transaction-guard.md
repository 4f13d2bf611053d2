# The transaction guard

## Problem

redis-py's cluster client, ioredis, node-redis and valkey-glide resend `MULTI` to `EXEC` after a redirect or a lost connection,
without the `WATCH`. Eight of the eleven cases in `tests/clients/test_resent_transaction.py` overwrote another buyer's seat.

## Options

| Option | Result |
|---|---|
| Detect the resend | Impossible: its bytes equal an unconditional transaction on a new connection |
| Null every unwatched `EXEC`, for all users | Passes 11 of 11, but breaks job queues and default pipelines |
| **A variant of the role `application`** | Chosen. Passes 11 of 11. An `ASSERT` also satisfies it, since that is resent with its transaction |

The variants are rows of the role table, not flags of a user. So reloading, revocation, `ACL LIST` and the proxy's link needed no
new field. The reply is null, not an error, because libraries already retry that.

A script counts as a write before it runs. Deciding afterwards would make the same transaction pass or fail depending on the data.
At first the guard also applied to `read-only` users, for lack of the new permission bit, and hid their `NOPERM` behind a null.
