# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry describes the
code of its time, and the [manual](../docs/README.md) describes the present product. [bugs/](bugs) has one note for each bug, and
[experiments/](../experiments) has the rejected designs as patches.

## Request path and commands

- [Request path: speculative execution and one release pipeline](request-path.md)
- [Alternatives on the request path](request-path-alternatives.md)
- [The command table and the request parser](command-table.md)
- [Timing commands without a clock read for each](command-timing.md)
- [Prefetching every level of a lookup](prefetching.md)
- [Pacing batches](batch-pacing.md)
- [A tick that follows the commit time](adaptive-tick.md)
- [The cost of a tick](tick-cost.md)
- [Sends and wake-ups in a tick](sends-per-tick.md)
- [Longer ticks for servers with many nodes](tick-length.md)
- [Page faults and code layout: no gain](page-faults-and-code-layout.md)
- [Postponed control phases, and what else a tick costs](control-phases.md)
- [Closed loops on a node's own log and links](closed-loops.md)
- [Trials that tell closed loops from open ones](pacing-trials.md)
- [One scheduler, and waiters that cost nothing](work-scheduler.md)
- [Why F1 missed 50,000 checkouts/s, and fairness toward slow requests](slow-request-fairness.md)
- [The execution timeout](execution-timeout.md)
- [Blocking commands](blocking-commands.md)
- [Streams](streams.md)
- [Hash field TTLs](field-ttls.md)
- [Bitmaps and HyperLogLog](bitmaps-and-hyperloglog.md)
- [Geospatial commands](geospatial-commands.md)
- [Lua scripts on an unpatched interpreter](scripting.md)
- [Loaded scripts and functions as cluster state](script-catalog.md)
- [The peers' security fixes to Lua 5.1](lua-security-fixes.md)

## Storage and memory

- [Table layout](table-layout.md)
- [Effects and undo records](effects-and-undo.md)
- [Expiry index](expiry-index.md)
- [`RANDOMKEY MATCH` and `KEYS` with few matches](pattern-index.md)
- [Scan cursors across processes](scan-cursors.md)
- [The cost per byte](large-values.md)
- [Memory budgets](memory-budgets.md)
- [Flat tails and a bounded resident set](flat-tails.md)
- [Bounds for buffers and waits](progress-deadlines.md)

## Log and disks

- [Durable log: layout, syncing and recovery](durability.md)
- [One log for the nodes of a server](common-log.md)
- [Writing the page-cache log on the loop's thread](inline-log-writes.md)
- [The disk and the tail of checkouts](disk-tail.md)
- [The path of a commit](commit-path.md)
- [Full disks that did not recover](full-disks.md)
- [Restart time](restart-time.md)
- [Reconnects to a loading node](loading-responder.md)

## Replication and failover

- [Consensus](consensus.md)
- [Replica listings without a commit](read-index.md)
- [Coalescing messages to the slower replica](second-replica.md)
- [Shard clock](shard-clock.md)
- [Failover time](failover.md)
- [A silent primary in 200 ms](failover-in-200-ms.md)
- [One judge for peers and one for the disk](failure-detection.md)
- [False elections on an overloaded machine](false-elections.md)
- [Slow commands and the election timeout](slow-commands.md)
- [A slow disk on the primary](slow-primary-disk.md)
- [Telling a slow host from an overloaded cluster](slow-hosts.md)
- [The speed of a snapshot that a shard waits for](snapshot-speed.md)
- [The restart rule under membership change](restart-rule.md)
- [Second faults](second-faults.md)

## Servers and the agent

- [Sharing wake-ups, messages and syncs among a host's nodes](host-agent.md)
- [Starting and supervising a host's nodes](agent-supervisor.md)
- [Verifying the host agent](agent-verification.md)
- [The split of Node](node-split.md)
- [Many nodes on one event loop](shared-event-loop.md)
- [Many nodes in one process, under an agent that only supervises](shared-servers.md)
- [How many servers an agent starts, and why a split did little](default-server-count.md)
- [One peer link for each pair of servers](shared-peer-links.md)
- [Sockets, peer links and TLS](networking.md)
- [A saturated network](congestion.md)
- [One peer format at a time](one-peer-format.md)

## Topology and repair

- [Spreading the cluster map](gossip.md)
- [The cost of creating a cluster](cluster-creation.md)
- [Founding without a forced recovery](founding.md)
- [Placing shards by zone](zone-placement.md)
- [Even primaries without a coordinator](primary-balance.md)
- [Rebalancing, and operations that can be interrupted](rebalance.md)
- [Hot keys, and moving them apart](hot-slots.md)
- [Stored slot groups](slot-groups.md)
- [Drain and rolling restart](rolling-restart.md)
- [Settings as cluster state, and a zone for primaries](cluster-settings.md)
- [Member replacement](member-replacement.md)
- [Automatic repair](automatic-repair.md)
- [Members at new addresses](address-changes.md)
- [The layout of the Kubernetes manifests](kubernetes-manifests.md)
- [Discarded nodes, the marker and the recovery epoch](discarded-nodes.md)
- [Retained keys and one recovery plan](recovery-plan.md)
- [One order for the copies of a slot](copy-order.md)

## Migration, import and backup

- [The slot handoff](handoff-protocol.md)
- [A handoff without a freeze](handoff-without-freeze.md)
- [SETSLOT runs the one migration job](setslot.md)
- [A handoff across a broken link](broken-links.md)
- [Slot stream](slot-stream.md)
- [Every stream ends](stream-termination.md)
- [Transfers and the slower replica](lagging-replica.md)
- [Transfers take turns](transfer-scheduler.md)
- [Transfers at the customer's density](transfers-at-density.md)
- [The CPU time of transfers](transfer-cpu-time.md)
- [The import budget](import-budget.md)
- [The import pipeline, the cut-over and backups](import-pipeline.md)
- [Importing files exactly](import-files.md)
- [Import records](import-records.md)
- [Remembering committed imports](import-retries.md)
- [Fencing the source of a cut-over](import-fence.md)
- [Fencing every node before the first commit](import-cutover.md)
- [One cut over all shards](backup-cut.md)
- [Continuous backup without pauses](continuous-backup.md)
- [A standby, and the way back to Redis](standby.md)

## Proxy

- [Many clients on one link](proxy.md)
- [One connection from a proxy to each server](proxy-connections.md)
- [The order of a connection's requests through the proxy](proxy-order.md)
- [The proxy's share of a checkout](proxy-latency.md)
- [The proxy's CPU time and waits in the main job](proxy-cpu.md)
- [Proxies and partitions at 120 shards](proxies-at-120-shards.md)
- [The real reply after a failure](exactly-once.md)
- [One request for identical reads](shared-reads.md)

## Cross-shard transactions

- [The proxy as the coordinator of cross-shard requests](cross-shard-coordinator.md)
- [Cross-shard transactions on nodes](cross-shard-participant.md)
- [Contention between cross-shard requests](cross-shard-contention.md)
- [Liveness of cross-shard transactions](cross-shard-liveness.md)
- [Deep pipelines with cross-shard requests](deep-pipelines.md)
- [Why pipelines with cross-shard requests collapsed](cross-shard-dependencies.md)
- [Blocking pops across shards](cross-shard-pops.md)
- [Verifying cross-shard transactions](cross-shard-verification.md)

## Messages and caching

- [Why subscribers are closed in more cases than in 0.4.0](subscriber-promises.md)
- [Pub/sub and keyspace notifications](pubsub.md)
- [One resumable feed per shard](committed-feed.md)
- [Client tracking](client-tracking.md)

## Security and monitoring

- [Users and the limits before authentication](users.md)
- [Reloading credentials](credential-reload.md)
- [The transaction guard](transaction-guard.md)
- [The cost of a TLS handshake, and replacing certificates](tls-handshake.md)
- [TLS handshakes on threads](tls-handshake-threads.md)
- [The HTTP port and `slotkv top`](monitoring.md)
- [Health reporting](health-reporting.md)

## Measurements

- [Where the time goes](where-the-time-goes.md)
- [Where the time went before the speed work](where-the-time-went-before-the-speed-work.md)
- [Baseline](baseline.md)
- [Roofline of the on-sale](roofline.md)
- [A fair comparison with Valkey and Redis](peer-comparison.md)
- [What limits the peak rate of one shard](peak-rate.md)
- [Measuring a shard at twice its capacity](overload.md)
- [Load shedding](load-shedding.md)
- [Tail latency on a fresh machine](first-run-latency.md)
- [The tail at 120 shards](tail-at-120-shards.md)
- [Runs on separate machines](scale.md)
- [The shared servers on separate machines](separate-machines.md)
- [What requests wait for on separate machines](latency-on-separate-machines.md)
- [What the survey found](survey.md)
- [Performance survey](survey-results.md)
- [Measuring build 2df0a55](release-measurement.md)
- [Figures of earlier builds](earlier-figures.md)
- [What the fixes of 0.3.0 cost](cost-of-correctness-fixes.md)
- [Compile time](compile-time.md)

## Verification

- [Whole-cluster simulation](simulation.md)
- [Simulating servers with several nodes](simulated-servers.md)
- [The simulator's final reads raced a waiting write](simulator-audit-race.md)
- [Failures among 30,000 fresh seeds](simulator-false-alarms.md)
- [Simulator seeds that had failed checks on proxy subscribers](proxy-subscriber-seeds.md)
- [Tests that depended on their seed](seed-dependent-tests.md)
- [Checking the guarantees from outside](history-checker.md)
- [Checking every answer at full load](load-generator-checks.md)
- [How the load generator finds a new primary](load-generator-failover.md)
- [The soak test](soak.md)
- [Independent promise check](promise-check.md)
- [Review of the tests and promises that 0.5.0 changed](review-tests-of-0.5.0.md)
- [Review of the tests and promises that the last fixes of 0.5.0 changed](review-tests-of-the-last-fixes.md)
- [The earlier, stricter checks on the code of 0.5.0, and a review before its release](review-stricter-checks.md)
- [Tests that failed on correct behaviour](test-setup-corrections.md)
- [The duration of CI](ci-duration.md)

## Reviews and releases

- [The code compared with what it relies on](upstream-audit.md)
- [Review of warnings, caveats and limits](caveat-review.md)
- [Contradictions in the manual](manual-contradictions.md)
- [Verdicts on the documented limits of 0.4.0](limit-verdicts.md)
- [Review of the tests, models and arguments that the later fixes changed](review-changed-tests-and-models.md)
- [Review of the tests that the changes to ticks, seals and mirrors touched](review-tests-of-ticks-and-seals.md)
- [The final check of 0.5.0](final-check-of-0.5.0.md)
- [Detailed release notes](release-notes.md)
