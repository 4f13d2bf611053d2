# Why F1 missed 50,000 checkouts/s, and fairness toward slow requests

Full-size F1 reached 39,000 checkouts/s, with stalls of 16 s. There were two independent causes.

**The rate was never offered.** The weights suggest one checkout in eight operations, but a checkout
without holds becomes a hold, and the counters show one in ten. So 400,000 operations/s are 39,000
checkouts/s on any server, and 50,000 need 530,000.

**The stalls come from the recorder.** Three percent of its requests run `KEYS` or `RANDOMKEY MATCH`
for a few dozen holds. The on-sale grows each shard to 2 million keys, and the slow log showed 30 to
200 ms for each such request. In a profile they took a third of the hot primary's time
(`collect_candidates`, `scan_table`, `sample_key`). The primary then falls behind the open loop, and
the backlog grows for the rest of the run. The first guess, the checkouts' own `RANDOMKEY` and `SCAN`,
was wrong: they remain in the `--scan-only` runs.

Each row is 30 s of F1's load on two shards, on 22 cores that other work kept at a load of 43 to 86.
Runs with the same letter ran at the same time. The generator found no violation in any.

| Offered operations/s | Recorder | Server | Served operations/s | Checkout p99, ms | Longest stall, s |
|---|---|---|---|---|---|
| 400,000 | `--scan-only` | Unchanged | 398,433 (b); 399,239; 399,902 | 705; 44; 47 | 2.2; 0.14; 0.17 |
| 400,000 | All listings | Unchanged | 369,160 (a); 396,866; 394,329 | 4,522; 975; 885 | 12.0; 3.3; 1.4 |
| 400,000 | All listings | Deferral | 375,308 (a); 368,708 (b); 392,871 | 3,113; 3,572; 836 | 10.7; 11.0; 3.1 |
| 530,000 | `--scan-only` | Unchanged | 529,925, with 50,340 checkouts/s | 31 | 0.13 |
| 530,000 | All listings | Unchanged | 446,150 | 6,423 | 19.3 |

## Deferral: no gain

A connection's turn is limited to 96 requests, whatever they cost, so one `KEYS` weighs as much as
thousands of turns of a pipelined client. `experiments/slow-request-deferral.patch` defers a
connection after a request of over 4 ms, until no other is ready or eight times as long has passed.

The result is within the noise, and a profile still showed a third of the time in full listings. The
likely reason: the cost is known only afterward, and the next listing comes from another of the
recorder's connections. The patch is not applied.

Not tried: a time budget for full listings that is checked at admission. It would have to recognize
them inside transactions and scripts, and its queue would need a limit.
