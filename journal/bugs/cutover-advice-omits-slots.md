# The advice of a refused cut-over omitted its verification

**Found by** an independent tester (a model). A resumed `--follow` was refused for a rehearsal's emptied slots, and advised `--restart
--slots`. That command exited 0, although the omitted slots lacked 179 of the source's 1,000 later writes.

**Cause.** A cut-over verifies only the finished slots that it selects.

**Fix.** With `--follow`, the error advises to delete the imported keys and to add `--restart`, as for stale slots.

**Cost.** The finished slots are copied again.

**Test.** `test_refused_cutover_is_not_advised_to_omit_its_finished_slots`.
