# `--before` omitted writes, and flushes were listed wrongly

**Found by** independent testers (models).

- One connection pipelined 100 `SET`s and a `FLUSHALL`. A restore to before the flush exited with 0 and had no key.
- 40 proxied flushes beside migrations were listed up to 75 times.
- A flush of one shard, 0.6 s before a flush of all, took that shard's part of the second. `--before` the second then had an empty shard.

**Cause.** A stream had one mark for each batch. Events were joined to the earliest one within 1 s that lacked the shard.

**Fix.** A flush logs where its command, transaction or script starts, and the stream has a mark there. A proxy sends one ID with all rounds
of a flush, and repeats the round without it for a node of 0.4.0. Other flushes are joined from the closest pair on. With `--before`, no shard passes
any later event.

**Cost.** One control record for each flush. Under `durability replicated`, that makes a flush wait for the disk.

**Tests.** `test_restore_before_a_flush_has_the_earlier_writes_of_its_batch`, `test_each_flush_of_a_proxy_is_one_event_beside_migrations`, `ClusterEventsTest`.
