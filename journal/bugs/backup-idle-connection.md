# A backup never finished beside an idle timeout

**Found by** an independent tester (a model). With `timeout 2` and a copy of 4 s, each cut failed, and the shard was copied again until `--timeout`.

**Cause.** The connection for the cut was idle during the copy. When the node had closed it, the CLI discarded the copy.

**Fix.** The CLI opens that connection again, and repeats only the cut.

**Cost.** One more connection and cut after an idle timeout.

**Test.** `test_backup_keeps_a_copy_whose_control_connection_was_closed`.
