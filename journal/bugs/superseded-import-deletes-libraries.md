# A failing import deleted the libraries of a successful one

**Found by** an independent tester (a model), in 19 of 19 rounds. An import stalled between loading the libraries and its first commit. A `--resume` took over,
found the libraries equal, and exited with 0. The first run then failed, and deleted them.

**Cause.** A run that had published no slot [reverted its libraries](import-publishes-libraries-early.md), although other runs can depend on them. That includes runs
on other slots, so checking its own claims is not enough.

**Fix.** The run reverts only if the records of all shards show no other run, except those that had finished a slot before it planned its libraries. The check and the
deletion are not atomic, so it checks again afterwards, and loads the libraries again if a run has appeared. A run that starts later finds them missing, and loads them itself.
A superseded run no longer reverts, so it now verifies its claims before it loads any library.

**Cost.** A run with new libraries reads the records of all shards once, which takes up to 5 s longer beside an unavailable one, and those of one shard during the pause. A failed run keeps its
libraries, with a warning, beside a concurrent or interrupted run or an unavailable shard.

**Limit.** No command changes a library on the condition of a record. A run that stalls directly after a check, and is killed between the deletion and the second load, still deletes them. One
that stalls between the check of its claims and the load can still load its version after its successor has ended.

**Tests.** `test_failed_run_keeps_only_the_libraries_of_a_concurrent_run` and `test_superseded_run_loads_no_library`. No test reaches the second load.
