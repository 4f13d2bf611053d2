# Following Redis 8 gave a group a negative lag

**Found by** an independent tester (a model), on 0.4.0. `XGROUP SETID ... ENTRIESREAD 50` on a stream of 5 entries gave 5 on the
source and 50 on the target.

**Cause.** From 8.2.2, Redis limits the count but replicates the command as sent. slotkv has Valkey's rule, without a limit.

**Fix.** The import renames the option to `CLAMPEDENTRIESREAD` for such sources, which only replayed commands accept. Clamping
always would differ from Valkey. Fetching the key during the pause would cover every stream with a group, because sources
replicate `XREADGROUP` as this command.

**Regression.** A target of 0.4.0 refused the new option. Until the target has finished its upgrade, the import fetches those streams instead.

**Cost.** On such a target, the pause includes a copy of each stream whose groups have read during the run.

**Tests.** `test_read_count_of_a_group_follows_the_rule_of_its_source` and `test_consumer_groups_of_redis_8_are_followed_into_an_old_cluster`.
