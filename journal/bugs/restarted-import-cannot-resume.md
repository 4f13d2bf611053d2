# An interrupted `--restart` could not resume

**Found by** an independent tester (a model). After a rehearsal, an interrupted `--follow --restart` was refused with and without that flag, while
the source stayed fenced. A resumed `--restart --replace` instead skipped the slots with the rehearsal's values, and exited 0.

**Cause.** The remaining slots still had the rehearsal's origin or fingerprints.

**Fix.** The origin of a run with `--restart` stores its selected slots. Those that no run of the source has published since are unfinished.

**Cost.** If they have keys, the run is refused and names them: it may come long after the restart. The fix needs format version 3, and a selection
that includes a slot which the restart has published.

**Tests.** `test_restart_after_an_emptied_rehearsal_resumes`, `test_resumed_restart_does_not_skip_the_values_of_a_rehearsal`.
