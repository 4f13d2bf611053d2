# One temporary bitmap blocked other clients' large writes

**Found by** an independent tester (a model). During a migration at 100 Mbit/s, one `SETBIT` at 32 MB and a `DEL` made another client's
`SET` of 70 KB wait for 6 s. This was a regression of [the fix for temporary bitmaps](temporary-bitmaps-starve-migration.md).

**Cause.** The discarded string added three times its size to the debt. The stream never carries those bytes, so 80 MB of other keys had to repay them.

**Fix.** Discarded strings raise the debt to at most 20 MiB. Heavy writers still wait while the backlog has such strings, and then for at most 4 MiB of keys.

**Cost.** Writers of large temporary bitmaps resume sooner, so a migration beside them can take longer.

**Test.** `SlotStreamTest.TemporaryBitmapDelaysWritersForABoundedNumberOfBytes`.
