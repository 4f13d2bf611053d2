# A planned promotion ignored `--replace`

**Found by** an independent tester (a model).

**Symptom.** `promote --replace` refused a library of another version, and advised `--replace`.

**Cause.** The running mirror loads the libraries before it drains the source, and knew only its own flags.

**Fix.** The drain request's ID carries the flag.

**Cost.** None.

**Test.** `test_planned_promotion_passes_replace_to_the_mirror`.
