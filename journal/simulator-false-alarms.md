# Failures among 30,000 fresh seeds

Ten of the seeds from 400000000 failed on 90abfe1. Four showed faults of the product: 400001818
([a spin](bugs/rate-limited-import-spins.md)), 400003353 and 400010108 (proxy subscribers), and 400000870 (a member without a membership).
The other six were faults of the simulator. No bound or comparison changed for them.

| Seeds | Cause | Change |
|---|---|---|
| 400000331, 400004287, 400017177, 400025945 | The final reads take 0.3 s and assume that no write runs. The proxy still had requests of clients that had timed out, and ran them as soon as a recovered shard served. Their outcome was unknown, so that is allowed | The final reads wait until the proxy has answered every request. With only this change, the four seeds pass on 90abfe1 |
| 400016275 | A primary that had been slow handed over during a final read, which got `MOVED` | The read is repeated if the slot has another primary by then |
| 400025424 | `single-fault` failed one replica's disk while the other's log writer was still waiting to retry after the previous fault | The next fault waits until every voter's disk is healthy |

The last seed shows a limit under two faults. A replica that needs a snapshot did not finish it for 2.7 s, while the primary had uncommitted entries
and the third member stored nothing. A primary steps down after 3 s of that.

All 43 seeded bugs were detected on 90abfe1.

One check still fails about once in 30,000 seeds: "a single fault has closed the proxy's subscriber" (410025040 on 570dcdb). That is
[a known issue](bugs/resumed-node-publishes-before-filter.md) of the product, and the check is unchanged.

Seed 620001734 with `--with change-address,empty-disk,replace-node` fails on 987fc53 through a gap of the simulator's operator. One voter's wall clock is wrong,
and another awaits `shard recover` after a power loss and a learner's lost disk. The elected primary waits for two clocks to agree and says so, as documented.
The operator corrects clocks only in a shard of under three voters. With a patch that corrects them here too, the seed passes. The operator is unchanged,
because that wider step could hide a shard that should decide by itself.

Seed 640013833 failed on b0ac15b, as on b204d86. All three voters and a learner had moved. The manual gives `rejoin-seed` to every moved node, but the
simulated operator gave it only to the voters, which ask for it. The shard then waited for the learner, which knew no present address.
The operator now repeats the same command on a recovering learner whose address in the primary's membership is outdated, and the seed passes.

## A loss that was reported twice

A node got an old disk, stored that it was damaged, and crashed during its snapshot. Its server exported its entries, and the next load
counted as damaged again, which the durability check took for a second loss. A load omits that report once the hard state records the damage,
but an export did not. The node's state is the same either way. The check briefly accepted any report from such a node, which would also have hidden a new loss.
It is strict again, and the export follows the load's rule. Seed 2037 came from an uncommitted build and passes with either rule, so
`ExportForAbsentNodeDoesNotReportARecordedLossAgain` reproduces the report.
