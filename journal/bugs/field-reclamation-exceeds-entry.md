# Reclaiming fields built a log entry of over 1 GiB

**Found by** an independent tester (a model). Fields of a hash with a long key expired while `COPY` created millions of field
deadlines. No link could send the entry.

**Cause.** A step deletes as many fields again as were added since the last one, without a limit.

**Fix.** That addition is at most 32 MiB of keys and names for each step. The rest carries over to the next steps.

**Cost.** None.

**Tests.** `StepOfFieldsOfALongKeyWritesBoundedLogData`.
