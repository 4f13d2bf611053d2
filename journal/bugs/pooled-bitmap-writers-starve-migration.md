# Many light writers of temporary bitmaps starve a migration (open)

**Found by** an independent tester (a model). Beside 400 connections that each created and deleted 100 bitmaps of 60 KB per second, a migration
neither ended nor failed. Writes of 64 KiB or more waited for as long.

**Cause.** Each connection stays below 8 MB/s and each write below 64 KiB, so none waits. A chunk ends after 4 MiB of discarded strings, and
`SlotStream::read_chunk` copies no key while a backlog remains. The effects are so small that the backlog approaches its limit only slowly.

**Fix left to try.** None was attempted. While successive chunks end at the limit of discarded strings, delay every write that adds padding
to a streamed slot, whatever its size.

**Test.** `SlotStreamTest.CopiesKeysBesideTemporaryBitmapsOfLightWriters` is expected to fail. It has no executor, so its writers must adopt the fix's new wait condition.
