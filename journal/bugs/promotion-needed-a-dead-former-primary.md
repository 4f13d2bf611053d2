# `promote` never succeeded while Sentinel listed a dead former primary

**Found by** an independent tester (a model).

**Symptom.** After a Sentinel failover, `promote` stopped the source and unfenced the new primary, but ended with `some nodes may still be fenced`, whatever its flags.

**Cause.** It shared the traversal of `unfence`, which fails for any server that Sentinel lists. Only the mirror's records tell a former primary from a replica.

**Fix.** `FencedServers::unfence_servers` also handles Sentinel's servers, under its one rule. A server that has been silent once gets a timeout of 0.5 s in the later checks.
The test also showed that a mirror did not find a replica that was promoted before its primary died. It now tries all recorded servers that have its token.

**Cost.** None.

**Test.** `test_dead_former_primary_that_sentinel_lists_only_causes_a_warning`.

**Second round.** Another tester (a model) showed that the failure remained if the former primary died before the mirror started, or if `--to` had a host name and Sentinel an IP address, because
an unrecorded member counted as a replica. It now does so only if Sentinel has seen it in that role since the last failover, and the mirror has no record of its run ID. That failure was also the only guard against an
unreachable successor. `check_sentinel_primary` now refuses that before the source stops its writes, unless Sentinel has the run ID of the mirror's primary for it.

**Cost.** A replica that only an import has fenced, and that died before the last failover, causes a warning instead of a failure.

**Tests.** `test_dead_former_primary_without_a_record_only_causes_a_warning` and `test_unreachable_primary_of_sentinel_stops_no_write`.
