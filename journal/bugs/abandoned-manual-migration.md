# An abandoned `SETSLOT MIGRATING` stopped its slot for ever

**Found by** a review of the manual, and reproduced by an independent tester (a model): `ASK` and `MOVED` pointed at each other.

**Cause.** A prepared manual job waited for `SETSLOT NODE` without a timeout.

**Fix.** The source, which alone decides, rolls it back after 30 s. A job that has only seen `IMPORTING` stops no write, and still waits.

**Cost.** An operator who takes longer gets an error from `NODE`, and starts again.

**Test.** `ManualMigrationTest.AbandonedJobRollsBackAndResumesWrites`.
