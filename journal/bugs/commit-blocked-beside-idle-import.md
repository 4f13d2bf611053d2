# A commit that could never fit waited beside another import

**Found by** an independent tester (a model). After 45 s the job was still `committing`, and an empty slot's migration queued behind it.

**Cause.** A job whose own slots did not fit beside it was rolled back only if it was the shard's only import.

**Fix.** It rolls back at once if its keys and its slots exceed the staging limit. If they would fit but for other imports, it rolls
back once the budget's use has not changed for `import-idle-timeout-ms`.

**Tests.** `ImportTest.CommitThatCanNeverFitRollsBackBesideAnotherImport` and
`ImportTest.CommitRollsBackIfAnIdleImportKeepsTheBudgetForItsSlots`.
