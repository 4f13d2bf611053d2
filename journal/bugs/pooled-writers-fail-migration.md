# A pool of light writers failed a migration

**Found by** an independent tester (a model). 100 connections wrote to a migrating slot. The copy of 10 MB never caught up with an idle target.

**Cause.** The source sent at most `transfer-batch-size` in an iteration, forwarded writes included, and the iteration added more.

**Fix.** A backlog beyond that size enlarges the chunk by up to one window, and the window by up to three.

**Cost.** Under such a load, a chunk can have 4 MiB, and 16 MiB can be in flight.

**Test.** `OutrunsWritesOfMoreThanOneBatchPerIteration`.
