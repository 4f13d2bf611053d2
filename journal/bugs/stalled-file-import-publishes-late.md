# An import that stalled while reading files published late

**Found by** an independent tester (a model). Another run finished meanwhile, and clients wrote. The first run then overwrote or revived keys, and exited 0.

**Cause.** Files have an identity only once they are read, and the CLI first read the target's history then.

**Fix.** It also reads the history before it opens them, and compares each commit with that. Likewise, `--follow --merge` now recognizes a
concurrent run of its source by name or hint, whatever its sequence number.

**Cost.** One more read of the history. A `--restart` of files fails if a job of the interrupted run commits after its start.

**Tests.** `test_run_that_stalls_while_reading_a_file_revives_nothing`, `test_merging_cutover_detects_an_earlier_started_run_of_its_source`.
