# A proxied `SCAN` missed keys of a migrating slot

**Found by** an independent tester (a model). A quarter of 10,000 keys were missing.

**Cause.** A cursor had a 7-bit fingerprint of the hash seed, which is equal for one pair of shards in 127.

**Fix.** From format version 3, `SCAN` stops only at positions whose low 16 bits are zero. They carry 8 bits of the slot's
epoch and 8 more of the fingerprint. A wrong match now needs 15 equal bits and epochs that differ by a multiple of 256. A
cursor must stay below 2^53 for JavaScript, so it cannot hold more. Cost: a step covers at least 1/65,536 of a slot.

**Test.** `ScanStartsASlotAgainInALaterEpochWhateverTheFingerprint` in `tests/unit/commands/key_commands_test.cpp`.
