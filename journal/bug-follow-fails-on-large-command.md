# One large command of the source fails `--follow` (open)

**Found by** an independent tester (a model). The source ran `SUNIONSTORE` of 2.5 million members, and the import failed with "the changes
exceed the limit". No data is lost, but other slots may be published, and the source stays fenced.

**Cause.** `StreamSpooler::can_replay_arguments` tests a command on an empty database, and `JobSender` cannot fetch the keys of a refused one.

**Left to try.** No fix was tried. The job could be repeated with those keys fetched from the paused source.

**Test.** `test_command_whose_changes_exceed_the_log_limit_is_followed`, which is expected to fail.
