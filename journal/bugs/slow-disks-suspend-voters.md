# Uniformly slow disks cause suspensions (open)

**Found by** an independent tester (a model), as a regression of the [suspension after a disk fault](reset-beside-failed-disk.md).

**Symptom.** With flushes of 250 ms on all four hosts and frequent checkpoints, four shards suspended a voter 27 times in 45 s, and 25 times in a
repetition. Each suspension lasted 1 to 2 s, in which every commit needed the other replica, whose disk was just as slow.

**Cause.** A log write waits behind the syncs of a checkpoint, which took up to 4 s on these disks. The replica reported a stall after 1 s, and the primary
suspended it 450 ms later, however slow its own disk was. Neither the directory probe nor the lag limit took part.

**Failed attempt,** `experiments/expected-disk-stall.patch`. A reported disk fault had to outlast 16 of the primary's own sync delays, up to 15 s. That delay is the shorter of two consecutive log writes, so
one stall of the primary's disk does not count. Silence and a failed directory probe keep their timeouts.

The tester's script then counted no suspension in five runs, against 22 to 27 in four runs without the fix. A first version ignored the write in progress, and left one, 2 s after the disks had become slow.

**Why it was undone.** Another independent tester (a model) found that it broke the recovery from two failures 2 s apart. With flushes of 100 ms on all hosts, one
replica's disk stalled, and another member rebooted 2.1 s later. The suspension had not been committed, so the shard stayed stopped, in four of four runs. So it did with
flushes of 200 ms, write errors and 2.5 s. The old bug only slows commits.

**Why no other delay works.** That recovery needs the suspension committed 2 s after a stall begins. At that time, the primary cannot tell a permanent stall from a
checkpoint's stall of 4 s. Untried: keep a checkpoint's syncs from delaying the log.

**Not caused by it.** The script's probe gives up on a write after 1.5 s, and had no success for 14 to 22 s in all builds, with or without suspensions.

**Tests.** `SlowDisksTest.StallOfSeveralSyncsSuspendsNoVoter` is an expected failure. `SlowFaultPairTest` fails with the patch.
