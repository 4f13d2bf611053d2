# `CONFIG RESETSTAT` hid a failback from an old mirror

**Found by** an independent tester (a model). It was a regression of [the fix for `unfence`](replica-that-missed-unfence.md).

**Symptom.** After a failover, `unfence`, a write, a failback and `CONFIG RESETSTAT`, the restarted mirror deleted the newer key on both servers.

**Cause.** `verify_primary` asked no other server if the recorded primary's `total_net_repl_input_bytes` was unchanged. The reset restores its initial value.

**Fix.** The counter is evidence only on a server that has never been reset. Each reset counts itself in `INFO commandstats`, which the mirror reads after the counter.
Removing the counter was rejected: a mirror would then stop whenever a replica stays down for `repl-backlog-ttl`.

**Cost.** That stop now happens on a primary that has run `CONFIG RESETSTAT` since its start. It ends when the replica returns, or with a new `--dir`.

**Test.** `test_reset_statistics_do_not_hide_a_failback`.
