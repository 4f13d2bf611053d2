# Retrying import sources exceeded the budget

**Found by** an independent tester (a model). With 200 sources that retried after `IMPORTFULL`, a node used 383 MB for a
`maxmemory` of 256 MiB.

**Cause.** The budget was checked only if staged plus dropped bytes had grown. A refused command's value became garbage, which the
next command freed as it allocated, so each refusal admitted another command.

**Fix.** The check runs whenever the staged bytes have grown, and a refusal frees its garbage while the budget is overcommitted.

**Tests.** `ImportTest.RefusedCommandMakesNoRoomForTheNext`, and the scenario with 2,000 retrying sources in
`tests/faults/test_feared_failures.py`. The earlier scenario's sources never retried.
