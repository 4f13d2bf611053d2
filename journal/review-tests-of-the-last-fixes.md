# Review of the tests and promises that the last fixes of 0.5.0 changed

A model that wrote none of the changes read each removed or changed line of the tests, harnesses, simulator, models and seeded bugs from
dda048b6 to 1f6086cf, and the changes of the manual. It also judged the older changes that [earlier reviews](review-changed-tests-and-models.md)
had left open. It ran the tests that it edited, one seeded bug and four old seeds, but no model. Each of the 68 seeded patterns matches once.

| Test or promise | Verdict | Reason |
|---|---|---|
| **Tests since dda048b6** | | |
| `SlowVoterDelaysNoWrite` | **Weaker**, on purpose | Writers now get the slow voter's rate. Four tests bound that delay, and the outage test went from 30 s to 2 s. Their window of 8 KiB scales the minimum rate down to 2 KiB/s, so no test has the open case of a voter below 2 MiB/s |
| `SlowVoterThatStallsLimitsNoWrite` | **Weaker** timing | It waits 2.1 s instead of 0.6, as the product now does. The manual and the journal have that cost |
| `LateFeedKeepsTheOrderOfOneConnection` | Stricter on order, **weaker** on delivery | It required both messages, and now accepts a close. Both precede the confirmation, and their shard is silent for over 1 s, so the manual permits that |
| `ScriptInvalidatesWhatWasReadBehindAnEarlierScript` | **Weaker**, hides no bug | e6b453e0, an unrelated change, lets one case have an extra invalidation between the two replies. It must follow the read's reply, and the one behind the write is still required. No value stays cached |
| The two tests of a proxy's canceled library change | **Weaker** | They required that the change never runs, and now only that it undoes no later one. The manual no longer promises the cancellation. The other library tests are stricter |
| `test_change_of_a_closed_connection_does_not_undo_a_later_one` | Stricter, and **tightened** | It would have passed if every later change were refused. Through a proxy of 0.4.0, only 20 of 60 were acknowledged. It now requires at least one |
| The recount in `checked_load.py` | As strict | Up to a million keys, it is one transaction as before. Beyond that, six must report equal counters, and their keys must add up to `DBSIZE` |
| Three upgrades from 0.3.0 that set `maxclients` | As strict, with **less coverage** | The default can now start more servers. That layout is tested for its connections, but not under load |
| `OutageTest`, `HealthReportTest`, and seed 730010880 | Stricter | Parameterized tests replace them, with 2 s instead of 20. `SnapshotRecipientTest` has the seed's case |
| `test_drain_succeeds_only_once_it_is_synced` | As strict | It starts the drain itself, so it covers the repeated command. It also checks the node's state |
| The blocked event loop, and the stalled log file | As strict | `accept4` blocks instead of a log write. The stall lasts until the reply, so the removed timeout of 2 s proved nothing more |
| The mirror's tests | Stricter | The marker replaces `REPLICAOF`, and the count of libraries became their names. The restarted mirror must also name its refusal |
| `restart.pml` | Stricter | The former checks keep their registers and restarts. Of the swap's four restarted nodes, only the new one is a listed check |
| The seeded bug `expiry-ignores-read-lock` | Broken, **repaired** | Its pattern matched twice. Seed 2 detects it |
| `LostSecondZoneTest` | Stricter | It pauses the followers instead of the leader, and now requires the new term |
| The tests of listings on participants | Removed with their fix | 1f6086cf undid it. The test from before is an expected failure again, with its bound and its README row |
| Other former expected failures; messages; moved helpers; `read_log` | As strict or stricter | Their assertions remain |
| **Older changes** | | |
| dda048b6: the packaged unit | Weaker, **restored** | The reload no longer met a loading node. It is now sent both before and after the load |
| 244332ed: `ServerCountTest` | As strict | The default changed on purpose. Twelve nodes on 32 cores keep an exact assertion, and eight nodes test the limit of four servers |
| The failing proxies' errors (c8574966) | **Weaker**, kept | Any number of `LOCKED`, `TXCONFLICT` and `TXSTALE` passes. The checker still proves that they applied nothing. A bound would depend on the load, and `LockFairnessTest` permits none without faults |
| The recorder's final reads (abac8d94, a042e4b8) | As strict | An unknown write must be in each read that starts after it was observed. Only that is sound, and five invalid histories test it |
| The clock tolerance and the operator (a1d717eb) | **Weaker**, kept | The last delay counts only while an isolated primary's time is confirmed. The operator follows the CLI |
| A subscriber's close beside a snapshot (ad858a13) | **Weaker**, kept | It is excused only if it was open during the snapshot, which has no messages |
| A lagging survivor's 30 s | **Restored** to 2 s | By dca7e624. A restarted slow voter is still an expected failure |
| A pipeline of `PUBLISH` yields | Lost, **restored** | `CountingTheReceiversOfAPipelineYieldsToOtherClients` now runs on the primary. Without the yield it sees 96 requests in one slice |
| The longer pub/sub bounds, and a lagging replica's new subscriber | **Weaker**, kept | They follow from the feeds' protocol. Judged by the earlier review's runs |
| The tests of promoted source replicas | Partly restored | A former primary that restarted empty is still an expected failure |
| The simulated operator; final reads; disabled evictions and outliers; 1,200 s | Not restored | Each removes a documented behavior from a test of something else. Judged by their journal entries. Seed 620001734 passes, but no longer draws the same run |
| Three attempts after a missed pause; a skip on a slow machine | **Weaker**, kept | The first has a deterministic counterpart. The second checks nothing when it skips |
| The nine checks that were restored before 0.4.0 | Six confirmed | The light writers' 2 s, the throttled migration, the joined slots, the complete listings, the shared servers' counts and the seeded bug. The other three were not read in full |
| **Promises** | | |
| [Only heavy writers wait for a replica](../docs/guide/guarantees.md#availability) | **Weaker** | All writers slow down to its rate, or half of it, but not below 2 MiB/s. In return the outage is shorter |
| [A voter is suspended after 450 ms](../docs/internals/replication.md) | Weaker in words | The primary first waits until the third voter has caught up. The suspension could not commit before that anyway |
| [Faults only delay messages](../docs/guide/pubsub.md#faults) | **Weaker** | A silence of 1 s at any time during a subscription's start can close it, as can a shard that is added during an upgrade |
| [Library changes](../docs/guide/scripting.md#loaded-scripts-and-libraries) | **Weaker** for two clients | A half-closed one gets `UNKNOWN` after any other change since its connect. So does a concurrent change through a proxy of 0.4.0 |
| [A restore's order after a failover](../docs/operating/continuous-backup.md) | **Weaker** bound | It was about a millisecond. It is 2 ms plus a round trip, or up to 260 ms with a wrong clock in a follower's downtime |
| [A slow host regains its primaries](../docs/operating/slow-hosts.md) | **Weaker** | If several hosts were slow, the balance can wait ten minutes |
| [Limits of scripts and commands](../docs/reference/configuration.md#memory-defaults) | **Weaker** | They shrink under a cgroup, and `server.log` has a rate limit. The manual says that "these" limits fit, no longer "all" |
| [A mirror's target with a wrong clock](../docs/operating/standby.md) | Limit **restored** | The manual had dropped that an unplanned promotion cannot detect an error that nothing has seen |
| **Known issues that left the README** | | |
| One power loss stops writes for just over 2 s | **No fix of its own** | Seed 981018922 was attributed to a lagging survivor, which remains listed. It passes now, but no longer draws the same run |
| A failed disk beside a reset | Narrowed | The 10 s until an idle shard's probe were missing at first, and are listed again |
| Evictions and balancing undo each other | **Partly fixed** | Moves for balance fell to a quarter, but evictions rose from 29 to 43 in a fixed rotation. The noisy machines were not measured again |
| Servers with 260 nodes | Fixed, **without a test at that size** | Seven of nine runs passed. One of the other two was examined, and attributed to the script |
| The other removed rows | Fixed | Each has a fix and a test |
