# `--restart` left a wrong record of the earlier run

**Found by** an independent tester (a model). A resumed `--restart` skipped emptied slots and exited 0 without 21% of the keys. After
another one, `--follow` exited 0 with keys that the source had deleted.

**Cause.** A commit replaced only the origin of exactly its name. One with other aliases stayed certain, and the refilled slots counted for
it. One with the same name was erased with its populated slots, although its keys remained.

**Fix.** A commit ends the certainty of every origin that shares an alias. It drops that origin only if it has its name and its populated
slots.

**Cost.** Uncertain origins fill their share of the record sooner.

**Tests.** `test_slots_that_restart_has_refilled_do_not_hide_the_emptied_ones` and `test_restart_does_not_hide_the_keys_of_an_earlier_run`.
