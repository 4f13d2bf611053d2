# Users and the limits before authentication

With one password, every application could flush a shard or move its slots.

**Four fixed roles instead of Valkey's ACL rules.** With rules, the operator must know which commands
are dangerous, and must revise the rules when a release adds one. Here the command table derives one
permission from each row's existing flags, so `BACKUP` was restricted without any change to it. The
check replaced the test of whether a session is authenticated, and costs 2 instructions per operation
(callgrind). A fourth role, `monitor`, exists because `redis_exporter` needs `CONFIG GET` and `SLOWLOG`,
and would otherwise hold an admin's password. The price is that nothing restricts key names.

**A file instead of replicated state.** Users must exist before a cluster does, and there is no log that
spans shards. Several passwords for one user allow rotation with a rolling restart. Passwords are not
hashed, because the cluster secret, which grants more, must be stored beside them in the clear.

**Before authentication** only the size of one request was limited. A connection could stay for ever. It
could also pipeline requests without reading the replies, and the node deliberately keeps reading from a
client whose socket is full, so it could take up the input memory of all clients. Such a connection is
now closed, and there are a timeout and a count. At the count the newest connection is refused. Closing
the oldest instead could keep every TLS handshake of a reconnect storm from finishing.

## Details as of 0.4.0: before authentication

| Limit | Beyond it |
|---|---|
| Only `AUTH`, `HELLO`, `RESET` and `QUIT` | `NOAUTH` |
| 10 arguments, 16 KiB each, 32 KiB for a request | A protocol error, and the connection is closed |
| 10 s for the TLS handshake, and 16,384 handshakes in one process | The connection is closed |
| `auth-timeout-ms` (10 s), from the end of the handshake | The connection is closed |
| No more unread replies than the socket holds | The connection is closed |
| An eighth of `max-input-memory` for all such connections | Those that add to it, with over 1 KiB, are closed |
| `max-unauthenticated-clients` (4,000) | New connections get an error and are closed |
