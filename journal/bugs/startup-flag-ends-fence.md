# A source's command-line flag ends its fence at a restart (open)

**Found by** an independent tester (a model). A source with `--min-replicas-to-write 1` on its command line acknowledged writes after a restart.

**Cause.** `CONFIG REWRITE` saves the fence, but flags override the file. No command reports a server's flags.

**Tried,** on Redis 7.0, Redis 8.8 and Valkey 9.1:

- A second fence, `ACL SETUSER default -@write` and `CONFIG REWRITE`. It survives the flag. But Redis 7.0 and Valkey 9.1 then restart without the
  transactions of their append-only file, which destroys the copy that a rollback needs.
- Reading the flags from `/proc` on the source's machine. Each server overwrites them with its process title.

**Rejected.** `maxmemory 1` permits deletions, and evicts every key if a flag sets the policy. `replicaof` is invalid in a cluster. Any saved setting
can be overridden by a flag, so no fence in the configuration holds in every case.

**Mitigation.** Each cut-over now ends with a line that names both flags. That is no fix.

**Test.** `test_fence_survives_a_restart_with_its_setting_as_a_flag`, which is expected to fail.
