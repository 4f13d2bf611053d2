# `INFO commandstats` counted each `FUNCTION LOAD` three times

**Found by** a model. `SCRIPT LOAD` had the same error.

**Cause.** A command that waits runs its handler again, and each run counted. So did each run of a `PUBLISH` or `EXEC` that had to wait.

**Fix.** A run that ends with a wait does not count. The commands of a transaction that has been rolled back and repeated still count once for each execution, and a node
counts each request of a proxy that [repeats a change](library-change-outlives-its-client.md).

**Cost.** One comparison for each command.

**Test.** `ProxyLibraryOrderTest.DeferredChangeCountsAsOneCall`.
