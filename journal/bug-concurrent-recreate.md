# Two identical recreate commands leave the new shard fenced (narrowed, open)

**Found by** an independent tester (a model). Both commands failed, and each repetition said "already belongs to shard".

**Cause.** The second command takes the first one's registered substitute for that of an interrupted attempt, and fences it just before its `BOOTSTRAP`.

**Narrowed.** A command that finds a substitute with its own nodes waits 3 s, and then fails without a fence if they have joined it. A repetition after
an interruption pays that delay. If the first command stalls for longer, the error names the remedy: empty the new nodes, which hold no data yet.
That remedy failed too, because the stopped substitute was in the map and counted as a second lost shard. It no longer does.

| Analysed, not built | Why |
|---|---|
| The repetition lifts the fence | The same record marks a substitute that was abandoned because the old shard returned. That shard may have handed off slots since, which the substitute's higher epoch would take |
| [Derived IDs](bug-concurrent-add-shard.md) | A repetition would reuse an ID that an attempt with other nodes has fenced |

**Tests.** `test_recreate_explains_how_to_replace_a_fenced_substitute` and `test_recreate_replaces_two_lost_shards_in_turn`.
`test_recreate_finishes_with_the_nodes_of_a_fenced_substitute` is expected to fail.
