# A younger migration rolled back a complete import

**Found by** an independent tester (a model). The migration waited for the budget of an import, whose `COMMIT` then failed at once.

**Cause.** The import's pull queued behind the migration, which counted as a deadlock.

**Fix.** A migration that a committing import awaits passes blocked ones that are younger than the import.

**Cost.** None: only imports that are older can delay a migration.

**Tests.** `PullPrecedesAYoungerMigrationThatWaitsForTheBudgetOfItsImport`.
