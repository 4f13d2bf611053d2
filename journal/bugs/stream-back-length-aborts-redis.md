# A stream value of 16,378 bytes aborted Redis and Valkey

**Found by** a code review and an independent tester (models).

**Symptom.** Redis 8.8.0 and Valkey 9.1.0 accepted the stream from a mirror, a `DUMP` or a backup file, and aborted at the first `XRANGE`.

**Cause.** A listpack item of 2^14 - 1 or 2^21 - 1 bytes has two encodings of its back length. `lpEncodeBacklen` at every release tag from 7.0 on shows that
Redis 8.8.0 to 8.8.4 and 8.10.0 to 8.10.3, and Valkey 9.1.0 to 9.1.2, use the compact one. Both projects have reverted that as a bug. Later Valkey reads both, and later
Redis reads the compact one only in RDB versions 14 and 15, which Valkey refuses.

**No encoding suits all.** Such a string has only the 32-bit header, so the item's size is fixed, and a stream has no RDB form without listpacks. Every reader validates
the back length of each item that it reaches. The low seven bits of the first byte must be 127 for one kind of reader and 0 for the other.

A second developer (a model) looked for bytes that both readers accept, including back lengths that end early or continue into the value. The standard field is one byte
longer. Its last byte holds the length's low seven bits, 127, and the continuation bit, so it is 0xFF. The compact reader expects the next item there, and takes 0xFF for
the listpack's end. That is valid only at the listpack's last byte, but the standard reader needs its own end marker behind it, and a stream's value is never the last item.
Moving a field name into the master entry keeps it in a listpack. Only commands instead of RDB would avoid listpacks, and neither `RESTORE` nor an RDB file can hold those.

**Fix.** The mirror selects the encoding by the release of each slot's primary. The encoder also limits a group's read count to the added entries,
because Redis 8.10 refuses a greater one.

**Open.** `DUMP` and backup files do not know their reader, and keep the standard encoding. The compact one would abort Redis 7.2 to 8.6, Valkey up to 9.0, and every Redis
from 8.8.5 and 8.10.4 on, instead of twelve patch releases.

**Cost.** The mirror needs the release of each primary.

**Tests.** `test_stream_values_of_ambiguous_sizes_are_readable` and `RedisLimitsTest`. `test_dump_of_an_ambiguous_stream_value_is_readable` is an expected failure.
