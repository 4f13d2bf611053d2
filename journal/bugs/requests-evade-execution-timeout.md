# Five requests ignored the execution timeout

**Found by** an independent tester (a model).

**Symptoms.** `XREAD`, `XREADGROUP` and `XCLAIM` with repeated arguments, `SORT` by one long weight, and `RESTORE` of a compressed stream each stopped a
server for over 15 s.

**Cause.** Their loops reported no work, and continued after the reply had overflowed.

**Fix.** They report their work, or end at the overflow. `RESTORE` reports each decompressed string of any type.

**Cost.** A count of steps in those commands, not measured. They now fail at the timeout.

**Tests.** `test_repeated_arguments_and_compression_do_not_evade_the_execution_timeout`.
