# One refused key stopped the mirror

**Found by** a code review and independent testers (models).

**Symptoms.** After a field deadline beyond 2^46 ms on Redis, a stream on Redis 7.0, or `OOM`, the target got no later write, even once the key was deleted.
It kept half of a transaction or of a hash, and every promotion failed. A stream over 64 MiB ended the mirror. Without any refusal, a standby's reader
saw half of an `MSET` within one hash tag.

**Cause.** The mirror repeated one position until all of it succeeded. It sent slotkv one command at a time, and cut Redis's scripts inside a value.

**Fix.** The next position replaces whatever failed of the previous one. Commands go in transactions of whole slots. A refused one is divided into slots and then
into keys, so that only the refused key waits. A key's commands share one script. The encoder checks the target's version and argument limit first,
and limits a field deadline to Redis's maximum. While a key is refused, the metric stands still, and `promote` needs `--skip-refused`, which deletes and lists it.

Holding the whole position back would keep transactions whole, but one key would then let the lag grow without a bound.

**Cost.** With a refused key, positions are 200 ms apart. In three alternating runs against 0.4.0 on four shared cores, with 500,000 keys and 36,000 writes/s,
the first copy took 1.46-1.59 s instead of 1.44-1.53 s, and the median lag was 58-64 ms instead of 55-60 ms.

**Open then,** and [fixed since](copy-of-a-standby-splits-transactions.md) except for a Redis cluster. Readers of the target can still see part of a transaction that spans slots. Each position would have to be one cross-shard transaction, which exceeds
their size limits and does not exist in a Redis cluster. That was not tried. `test_standby_shows_no_half_of_a_transaction_across_its_shards` was an expected failure.

**Tests.** `tests/integration/test_mirror_contents.py`, `test_position_refused_with_oom_is_superseded_by_a_deletion`, and `CommandGroupsTest`.
