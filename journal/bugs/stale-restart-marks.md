# A long-past interrupted restart made a later one skip nodes

**Found by** an independent tester (a model), as a lead. The later run printed that it was resuming, and exited 0 while most nodes kept their settings.

**Cause.** A mark lasts as long as its process, and every process that was younger than a mark counted as restarted.

**Fix.** A mark that is over an hour old makes the run restart every node.

**Cost.** An interrupted run of over an hour restarts its finished hosts again.

**Limit.** Within the hour, a change of programs or settings still needs `--all`. A node would have to compare them with those that it has loaded, which was not tried.

**Test.** `test_restart_does_not_resume_a_run_that_began_hours_ago`.
