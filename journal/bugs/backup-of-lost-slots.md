# Backups listed lost and reserved slots as restorable

**Found by** independent testers (models).

- After `shard recreate --reserve`, both kinds of backup recorded the reserved slots as empty. Their restore exited with 0, ended the reservation,
  and a seat was sold again.
- If the outage had exceeded `--retention`, the follower deleted the lost shard's only copy at once.
- After a forced recovery had lost a slot, the newest listed time failed with `no shard has slots 0`.

**Cause.** The cut took every owned slot as served. The index knew only shards, and the retention counted from the newest time of any kind.

**Fix.** A primary reports its reserved and lost slots with its stream, and the index and the manifest store them. A restore refuses them, and by default
selects the newest time that has the selected slots. The retention counts only restorable time, separately from each slot's newest.

**Cost.** A restore of a partly reserved cluster needs `--slots`.

**Tests.** `test_reserved_slots_are_never_restored_as_empty`, `test_slot_that_a_recovery_has_lost_does_not_prevent_a_restore_of_the_others`, `ArchiveIndexTest`.
