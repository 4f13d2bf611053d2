# Following Redis 8 gave a group a negative lag

**Found by** an independent tester (a model), on 0.4.0. `XGROUP SETID ... ENTRIESREAD 50` on a stream of 5 entries gave 5 on the
source and 50 on the target.

**Cause.** From 8.2.2, Redis limits the count but replicates the command as sent. slotkv has Valkey's rule, without a limit.

**Fix.** The import renames the option to `CLAMPEDENTRIESREAD` for such sources, which only replayed commands accept. Clamping
always would differ from Valkey. Fetching the key during the pause would cover every stream with a group, because sources
replicate `XREADGROUP` as this command.

**Tests.** `test_read_count_of_a_group_follows_the_rule_of_its_source`.
