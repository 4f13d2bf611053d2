# Uniformly slow disks caused suspensions

**Found by** an independent tester (a model), as a regression of the [suspension after a disk fault](reset-beside-failed-disk.md).

**Symptom.** With flushes of 250 ms on all four hosts and frequent checkpoints, four shards suspended a voter 27 times in 45 s, and 25 times in a
repetition. Each suspension lasted 1 to 2 s, in which every commit needed the other replica, whose disk was just as slow.

**Cause.** A log write waits behind the syncs of a checkpoint, which took up to 4 s on these disks. The replica reported a stall after 1 s, and the primary
suspended it 450 ms later, however slow its own disk was. Neither the directory probe nor the lag limit took part.

**Fix.** A reported disk fault must outlast 16 of the primary's own sync delays, up to 15 s. That delay is the shorter of two consecutive log writes, so
one stall of the primary's disk does not count. Silence and a failed directory probe keep their timeouts.

The tester's script then counted no suspension in five runs, against 22 to 27 in four runs without the fix. A first version ignored the write in progress, and left one, 2 s after the disks had become slow.

**Cost.** If the primary's syncs take over 28 ms, a replica whose disk has failed is suspended later, such as after 1.6 s at 100 ms. A reset of another
member before then [waits for that disk](reset-before-disk-probe.md).

**Not changed.** The script's probe gives up on a write after 1.5 s, and had no success for 14 to 22 s in all builds, with or without suspensions.

**Tests.** `SlowDisksTest.StallOfSeveralSyncsSuspendsNoVoter` and `SlowDisksTest.PermanentStallSuspendsTheVoter`.
