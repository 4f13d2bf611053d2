# The census and large positions made a Redis target evict keys

**Found by** a tester (a model) of [the census](target-clock-expired-mirrored-keys.md), before its release.

| Symptom | Cause | Fix |
|---|---|---|
| `promote --source-fenced` evicted 300 keys of a target at 58% of `maxmemory`, and then refused it | It pipelined 128 `DUMP` requests of any size, and unsent replies count against `maxmemory` | It reads no value. `HSCAN NOVALUES` and `HPEXPIRETIME` return about 1,024 fields at a time, and `SCAN` 1,000 keys |
| After a failover, the mirror evicted keys, took that for other writes, and exited | The same pipeline | `MEMORY USAGE` bounds a pipeline to 256 KiB or one key |
| A target at 95% evicted keys at each position of 14 MB | [One transaction](redis-reader-saw-half-a-transaction.md) had up to a sixteenth of `maxmemory` | It has up to a sixteenth of the free memory, or 2 MiB |
| An idle mirror wrote 19 MB/s | Each position repeated the changed buckets until they were a sixteenth of all | A new base follows once the positions have written as many buckets as it has |

**Rejected.** A bounded `DUMP` for `promote` would still buffer one whole value, while the source is lost. The mirror does that only for [values that fit](comparison-dumped-an-oversized-key.md).

**Cost.** `promote` needs `TYPE`, `HSCAN` and `HPEXPIRETIME` if a field has had a deadline, and two round trips for each 64 hashes or 1,024 fields. The comparison after a failover traverses each value
twice. A reader of a nearly full standalone target sees parts of smaller positions.

**Tests.** `tests/integration/test_mirror_memory.py` and `test_idle_mirror_stores_no_census_bucket`. `test_unplanned_promotion_scans_all_fields_of_all_hashes` covers the new scan.
