# `promote` demanded `--confirm-primary` beside an import's link

**Found by** a tester (a model), before the release.

**Symptom.** `import --follow` read a mirror's standalone target. After two reconnections of a fenced replica, `promote` reported a synchronization of an unknown server.

**Cause.** `SyncRecord` assigned the replica's synchronization to the first unassigned link of `CLIENT LIST`, which could be the import's. That link stayed, so the next synchronization found no free assignment.

**Fix.** It assigns the link with the highest client ID first. Reversing the list was not enough, because Valkey does not order it by age.

**Cost.** None. The false refusal remains possible if an import connects after a replica, between the same two checks.

**Test.** `test_promotion_accepts_reconnections_beside_an_older_import_link`.
