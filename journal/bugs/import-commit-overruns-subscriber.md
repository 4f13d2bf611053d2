# An import's commit disconnected a subscriber of `expired`

**Found by** an independent tester (a model). One key was imported while a million holds of other slots expired.

**Cause.** The commit deleted and announced the whole shard's backlog in one entry, whatever the pace of the subscribers.

**Fix.** It deletes only the expired keys of its own slots. It first waits until the paced reclaimer has left at most 8,192 of those. The expired
keys that arrive with pulled slots are still announced at once, because that handoff is already decided.

**Cost.** While `expired` events are on, a commit waits for a mass expiry in its slots.

**Tests.** `CommitLeavesAnExpiryBacklogToThePacedReclaimer`.

**Variant.** With expired fields of small hashes, the same loop took the primary to several times `maxmemory`, because each deletion keeps a
copy of its hash for undo. A commit now also waits until its slots have no due fields (`CommitLeavesExpiredFieldsToThePacedReclaimer`). For pulled
slots, the loop's limit of 128 MiB also applies to undo records.

**Later.** [Most commits no longer wait](expiry-backlog-delays-import.md), and leave the backlog of pulled slots to the reclaimer too.
