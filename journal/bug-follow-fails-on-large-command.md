# One large command of the source failed `--follow`

**Found by** an independent tester (a model). The source ran `SUNIONSTORE` of 2.5 million members, and the import failed with "the changes
exceed the limit". No data is lost, but other slots may be published, and the source stays fenced.

**Cause.** `StreamSpooler::can_replay_arguments` tests a command on an empty database, and `JobSender` cannot fetch the keys of a refused one.

**Fix.** The CLI bounds a command's log data before it spools it: by its arguments and, if it copies or removes elements that it does not name, by all
spooled arguments of its slot. Above the limit, its keys are fetched during the pause, and sent as many commands.

**Cost.** In a slot of about 256 MiB or a few million elements, those commands extend the pause by the transfer of their keys, even if their changes are small.

**Test.** `test_command_whose_changes_exceed_the_log_limit_is_followed`.

**Review** by a developer (a model) who did not write the change. The test compares more, for more commands, but it had lost its original case: all elements now
arrived in the stream, so a bound that ignored the snapshot would have passed. `test_large_copy_of_a_snapshot_key_is_followed` restores that case, and passes.
