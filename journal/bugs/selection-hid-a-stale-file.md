# A selection hid a stale file, and a pipe hid a backup

**Found by** A model tester of the import fixes.. With `--match`, the files of a former primary and its promoted replica were
merged if no selected key was common. A partial restore through a pipe revived a deleted library.

**Cause.** Only selected keys were compared. Whether a file is a backup was decided before reading it, which a pipe does not
allow.

**Fix.** The hashes of the first three million unselected keys are compared too. A backup is recognized while it is read.

**Cost.** Memory for up to three million hashes in the CLI.

**Tests.** `test_unselected_common_key_shows_a_stale_file`. The pipe was checked with the tester's script only.
