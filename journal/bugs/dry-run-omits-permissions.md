# The documented permissions failed during the pause

**Found by** an independent tester (a model), on 0.4.0. The dry run passed, and the cut-over then failed with `NOPERM` for
`MULTI`.

**Cause.** Only the pause fetches keys, and the dry run tried neither that, `CLIENT PAUSE` nor `CONFIG SET`.

**Fix.** Every followed import first runs the fetching transaction on an absent key. The dry run sends the other two commands with
invalid values. The manual lists all commands.

**Cost.** A few commands on the source, also in a dry run.

**Tests.** `test_dry_run_tries_the_commands_of_the_cutover`.
