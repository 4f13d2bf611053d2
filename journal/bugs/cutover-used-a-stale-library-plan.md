# A cut-over used a stale plan of the libraries

**Found by** A model tester of the import fixes.. A library that the target gained while an import was following was overwritten
without `--replace`, even with `--merge`. A failed import deleted a library that another import had published. A shared function
name, or more than 4 MiB, passed the dry run and failed behind the fence.

**Cause.** The import compared the libraries once, before it followed, and always sent `RESTORE ... REPLACE`. It checked each
library alone.

**Fix.** `update_plan` compares again before the pause and before the load, which uses `APPEND` unless it must replace. Only a
load that was not refused is reverted. The plan probes all libraries together, beside two that always conflict. The target's own
libraries do not count in the probe's size, and a load that replaces one library can still overwrite a change of the last round
trip.

**Cost.** Two more comparisons of the libraries, one of them during the pause.

**Tests.** `test_cutover_keeps_a_library_that_the_target_has_gained`, `test_shared_function_name_fails_the_dry_run`. The deletion
was checked with the tester's script only.
