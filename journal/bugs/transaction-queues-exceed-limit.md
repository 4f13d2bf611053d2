# Small transactions exceeded `max-transaction-memory`

**Found by** an independent tester (a model), from the code.

**Cause.** So that one huge transaction could not refuse every checkout, each connection could queue 16 KiB beyond the limit. That is 160
MiB for 10,000 connections.

**Fix.** The reserve for such transactions is the last eighth of the limit.

**Cost.** The largest transaction is 112 MiB instead of 128. Small ones get `OOM` too once the reserve is full.

**Test.** `ClientLimitsTest.SmallTransactionsHaveAReserveWithinTheQueueLimit`.
