# A frozen log file blocked the event loop, and a script could fill the disk with log lines

**Found by** independent testers (models). `fsfreeze` stopped writes for 2.8 s instead of 0.55 s. `EVAL_RO` wrote 100 MiB of log lines in 0.3 s.

**Cause.** The event loop wrote its lines itself, including the one that reports its slow disk. `server.log` had no limit.

**Fix.** Servers and proxies queue up to 4 MiB of lines for another thread, which reports how many were dropped beyond that. An exit or a restart waits for it for 2 s at
most. The scripts of a server may log 1 MB, and then 4,000 bytes/s.

**Cost.** One thread for each process. A crash can lose the lines of its last moment. Two tests had used the log to block an event loop, and now block `accept4`.
The tests' `read_log` waits while that thread runs.

**Tests.** `test_stalled_log_file_does_not_block_the_event_loop` and `test_script_cannot_fill_the_disk_with_log_lines`.
