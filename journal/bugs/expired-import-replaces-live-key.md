# An expired imported key deleted a live key

**Found by** an independent tester (a model). `slotkv import --replace` of a file in which a hold had expired deleted the sold seat of
that name.

**Cause.** Staged keys do not expire, and with `REPLACE` every staged key won.

**Fix.** In the entry that publishes the job, the primary first deletes the expired staged keys that have the name of a live one.
These are ordinary effects, so old logs and old replicas give the same result. A job of over 128 MiB starts that in earlier entries.

**Cost.** A commit with `REPLACE` into populated slots visits its expired staged keys.

**Test.** `ImportConflictTest.ExpiredImportedKeyReplacesNoLiveKey`.
