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
