# `promote` never succeeded while Sentinel listed a dead former primary

**Found by** an independent tester (a model).

**Symptom.** After a Sentinel failover, `promote` stopped the source and unfenced the new primary, but ended with `some nodes may still be fenced`, whatever its flags.

**Cause.** It shared the traversal of `unfence`, which fails for any server that Sentinel lists. Only the mirror's records tell a former primary from a replica.

**Fix.** `FencedServers::unfence_servers` also handles Sentinel's servers, under its one rule. A server that has been silent once gets a timeout of 0.5 s in the later checks.
The test also showed that a mirror did not find a replica that was promoted before its primary died. It now tries all recorded servers that have its token.

**Cost.** None.

**Test.** `test_dead_former_primary_that_sentinel_lists_only_causes_a_warning`.

**Open.** Another tester (a model) showed that the failure remains if the former primary died before the mirror started, or if `--to` has a host name and Sentinel an IP address. `unfence_servers`
takes an unrecorded member for a replica. No fix has been tried. It must not exempt Sentinel's present primary, since this failure is the only guard against an unreachable successor.
