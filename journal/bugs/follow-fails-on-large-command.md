# One large command of the source fails `--follow` (open)

**Found by** an independent tester (a model). The source ran `SUNIONSTORE` of 2.5 million members, and the import failed with "the changes
exceed the limit". No data is lost, but other slots may be published, and the source stays fenced.

**Cause.** `StreamSpooler::can_replay_arguments` tests a command on an empty database, and `JobSender` cannot fetch the keys of a refused one.

**Fix,** only for a command that names its elements, such as `SADD`. If its arguments exceed the limit, its keys are fetched during the pause.

**Undone.** For other commands, the bound also had all spooled arguments of the slot. A tester (a model) found that this broke plain use: in a large slot, each small
`ZREMRANGEBYSCORE` made its key dirty until the run failed, and one `ZPOPMIN` of a large set extended the pause from 45 ms to 5 s. A bound for each key would keep the second effect.

**Open.** Such a command fails the run, as does a smaller one that exceeds the target's free memory. Left to try: repeat the job with the refused keys fetched from the paused source.

**Tests.** `test_command_whose_changes_exceed_the_log_limit_is_followed` and the next one. All cases but `SADD` are expected to fail.

**Review** by a developer (a model) who did not write the change, before it was undone. The test compares more, for more commands, but it had lost its original case: all elements now
arrived in the stream, so a bound that ignored the snapshot would have passed. `test_large_copy_of_a_snapshot_key_is_followed` restores that case.
