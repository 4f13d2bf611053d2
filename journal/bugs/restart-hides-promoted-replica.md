# A restart without a trace hid a promoted replica

**Found by** an independent tester (a model), after the [first fix](cutover-misses-promoted-replica.md).

**Symptom.** `import --follow` from a former primary exited with 0, without the writes of its promoted replica. The former primary had restarted empty, or from an AOF
that was never rewritten, and had then taken writes. On Redis 6.2, `CONFIG RESETSTAT` and a rehearsal did the same.

**Cause.** Statistics without a sign of a replica counted as proof that there had been none. They cannot be: a server that has restarted empty and a new server, given the
same writes, are in the same state. No further heuristic can separate them.

**Partial fix.** The list of replicas must come from outside the server: from a cluster, a Sentinel, or the new flag `--source-replicas`. Each listed server must still replicate the
source, and is fenced. The statistics remain as a reason to refuse.

**Second fix.** That proof covers only the empty restart. The other cases leave two traces:

- `aof_base_size` is nonzero only after a load or a rewrite, whatever was written since.
- Client IDs survive `CONFIG RESETSTAT`, and from version 7.0 each loaded file of an AOF takes one. The ID of a new connection exceeds `total_connections_received` by 2 on a new
  Redis 6.2 or Valkey 9.1, and by 3 on Redis 8.8 with its built-in module. A greater difference needs `--confirm-primary` on Redis 6.2, and on any server with an AOF.

**Tried and undone.** We first required the flag, or `none`, for every standalone source without Sentinel. That refused every such cut-over that the manual of 0.4.0 describes, also from
servers that never had a replica, and an operator who does not know of the promotion would still answer `none`. So without the flag the loss stays open, by the argument above.

**Cost.** A failed TLS handshake also takes an ID. After one, those servers need `--confirm-primary` without having restarted.
INFO counts no failed handshake, so the import cannot tell one from a loaded file, and refuses. `test_cutover_accepts_a_server_that_has_never_restarted` is the expected failure.

**Third fix.** The check also allowed one ID for each rejected connection. A tester (a model) showed that a rejection for `maxclients` takes none, so five of them hid a restart.
That allowance is gone, at the cost of a refusal after a rejection by protected mode. The test is `test_rejected_connections_do_not_hide_a_restart`.

**Fourth fix.** Redis 6.2 takes no ID for its AOF, so a rewrite erases its only trace. Other modules take an unknown number of IDs, and from version 7.0 `aof_base_size` omits the
incremental files. These servers cannot show that they have not restarted, so with an AOF they now need `--source-replicas` or `--confirm-primary`. That is the cost, also for one that has
never restarted. The tests are the cases of Redis 6.2 in `test_writes_do_not_hide_a_restart_from_an_append_only_file`, and `ModuleWithUnknownClientsHidesTheLoadOfAnAof`, which uses no real module.

**Fifth fix.** `FUNCTION FLUSH` caused a refusal. In the source of each release from 7.4.0 to 8.12.2 it creates one client, and in none from 7.0.0 to 7.2.17. The check now allows one ID for each successful call
from version 7.4. Valkey reports 7.2. `test_function_flush_neither_imitates_nor_hides_a_restart` checks both directions.

**What stays open.** A developer (a model) compared `INFO EVERYTHING` of each pair of servers below, after the same writes. They differed only in identifiers, times and memory, and the third pair in
`rdb_changes_since_last_save`. That counts replayed commands too, but one `MSET` can add any number, and a save resets it.

| Unsafe server | Safe server | Decision |
|---|---|---|
| Valkey 9.1 that has restarted empty | A new one | Accepted, or every standalone source would need a flag |
| Redis 6.2 that has loaded a snapshot, and has saved since | A new one that has saved | Accepted, or every source of that version would, since the import itself forks |
| Valkey 9.1 that has loaded and rewritten its AOF | A new one with two failed TLS handshakes and a rewrite | Refused |

The first pair confirms the argument above. Before any rewrite, the third could be separated by `aof_base_size` if the base file had a preamble. `CONFIG GET` shows only today's setting,
so trusting it would accept a restart after a change of `aof-use-rdb-preamble`. That would trade a refusal for a loss. A rejection by protected mode takes an ID and one for `maxclients` does
not, and both count in `rejected_connections`. So a new server with the first equals a restarted one with the second, which is the third fix's case.

A server that has disabled its AOF since its restart also passes. Its client IDs show the load, but checking them without an AOF would extend the refusal after a failed handshake to all servers.

**Tests.** `test_writes_do_not_hide_a_restart_from_an_append_only_file`, `test_rehearsal_does_not_hide_a_reset_of_redis_6`,
`test_former_primary_is_refused_if_its_promoted_replica_is_listed` and `test_listed_replicas_may_be_chained_and_include_the_primary`.
`test_cutover_refuses_a_former_primary_that_restarted_empty` and the next test are the expected failures.
