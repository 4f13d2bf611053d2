# Exported keys did not follow the memory rules

**Found by** a tester (a model). A cross-shard script that only deletes, or `LMPOP`, got `OOM` if a participant was full. And with about 2 MiB free, concurrent
`COPY` commands of 15 MiB took `used_memory` from 46 to 76 MiB at a `maxmemory` of 64 MiB.

**Cause.** The participant does not know what the decider will do with a writable export. It presumed growth, and limited none.

**Fix.** The vote states the free memory. The decider compares the growth of the borrowed keys, plus its outcomes after the vote's base, with it.

**Rejected.** A reservation for each export would also cover concurrent deciders. But an outcome can have 16 MiB, so either
few prepares would fit, or a large value would need a second attempt.

**Tests.** `PartMemoryTest`.
