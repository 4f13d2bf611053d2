# Any unrecognized reply to a decision released the prepares

**Found by** a code review (a model). No trigger is known.

**Cause.** The proxy kept the locks only for replies that start with `UNKNOWN`, and three places decided that. Storage relied on each
caller to check the locks.

**Fix.** One `DecisionOutcome` is unknown from the send on, and only listed refusals make it an abort. `KeyWriter` refuses a write to a
locked key. The simulator fails on a broken transaction without a forced recovery.

**Cost.** After a plain `ERR` from the decider, the locks last until their timeout of 250 ms. One lookup for each write beside prepares.

**Tests.** `DecisionOutcomeTest`, `PartTest.StorageRefusesAWriteToALockedKey`.
