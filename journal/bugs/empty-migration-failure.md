# A failed migration had no message

**Found** in the output of a script by an independent tester (a model), on real processes. A recovered source listed a job as `failed` with an empty message.

**Cause.** It offered a job that the target had already activated. The target refused with the reason in its history, which a success lacks.

**Fix.** That refusal has its own text.

**Test.** `ManualRecoveryTest.RefusalOfAnActivatedJobHasAReason`.
