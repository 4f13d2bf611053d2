# Two identical recreate commands left the new shard fenced

**Found by** an independent tester (a model). Both commands failed, and each repetition said "already belongs to shard".

**Cause.** The second command takes the first one's registered substitute for that of an interrupted attempt, and fences it just before its `BOOTSTRAP`.

**First attempt.** A command that found a substitute with its own nodes waited 3 s, which a longer stall defeated. The remedy in its error, to empty the
new nodes, failed too, because the stopped substitute counted as a second lost shard. It no longer does.

**Fix.** A command [locks](concurrent-add-shard.md) its new nodes and the first other shard that answers, so the second one cannot begin, with the same nodes or others.
That replaces the delay. The fences still provide safety if a lock is lost. The nodes of a substitute that a later attempt has discarded must be emptied, as the error says.

**Cost.** A stalled command blocks every other `recreate` until it is ended.

| Analysed, not built | Why |
|---|---|
| The repetition lifts the fence | The same record marks a substitute that was abandoned because the old shard returned. That shard may have handed off slots since, which the substitute's higher epoch would take |
| [Derived IDs](concurrent-add-shard.md) | A repetition would reuse an ID that an attempt with other nodes has fenced |

**Tests.** `test_recreate_does_not_fence_the_substitute_of_a_stalled_one` runs both commands. It replaces an expected failure that sent the
fence itself and then asked for the first row above. Also `test_recreate_explains_how_to_replace_a_fenced_substitute` and `test_recreate_replaces_two_lost_shards_in_turn`.
