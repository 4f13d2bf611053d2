# The 17th source of an import was refused

**Found by** an independent tester (a model). Every further source needed `--restart`.

**Cause.** The populated slots of an origin take 16 KiB if they are scattered. Beyond 256 KiB, a shard dropped the oldest origins with
their names, so that any new source might have been one of them.

**Fix.** An old origin first loses only its details, and then merges with others, but keeps its aliases. So only a repetition of that
source is refused. A bounded record cannot recognize any number of sources, and forgetting one silently would let its repetition
overwrite writes. After over 10,000 aliases the shard therefore asks for `IMPORT FORGET`, as it does for job IDs.

**Cost.** The record has up to 512 KiB instead of 256. `SlotSet::erase_set` now works on ranges, since a handoff calls it for each origin.

**Tests.** `test_many_sources_are_imported_and_none_twice`, `ImportOriginsTest.OldestOriginsBecomeUncertain` and
`ImportOriginsTest.BoundedRecordLosesAnAliasOnlyToTheEmptyName`.
