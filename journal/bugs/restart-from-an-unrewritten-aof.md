# An import misses a restart from an AOF that was never rewritten

**Found by** A model tester of the import fixes.. `--follow` accepted a restarted former primary whose keys were in another
database than 0, or that had taken one write.

**Cause.** Such a server reports no loaded keys, and only database 0 was counted.

**Fix.** All databases count. **Open** after a write: comparing the key count with `rdb_changes_since_last_save` was tried, and
did not detect the restart on Valkey 9.1. Also open: on Redis 6.2, a rehearsal import hides `CONFIG RESETSTAT`. [A later note](restart-hides-promoted-replica.md) has the fixes of both, and what remains.

**Cost.** Such a source needs `--confirm-primary` or `--source-replicas`.

**Tests.** The tester's script for another database. The open variants have no test of their own.
