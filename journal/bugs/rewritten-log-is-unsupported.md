# A rewritten append-only file was refused with the advice to rewrite it

**Found by** an independent tester (a model), on 0.4.0. Redis 8.8 without a preamble writes `XIDMPRECORD`, `XCFGSET` and `XNACK`
into the base file.

**Cause.** All three made the stream unsupported.

**Fix.** The first two change only state that is never imported, and are skipped. For the third, the advice names
`aof-use-rdb-preamble yes`.

**Cost.** None in speed, availability or formats.

**Tests.** `test_rewritten_log_with_producer_records_is_imported`.
