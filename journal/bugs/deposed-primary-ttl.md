# A deposed primary counted TTLs from a stopped time

**Found by** `test_two_members_whose_clocks_disagree_wait_for_the_third` under load. `PTTL` was 133 ms too long.

**Cause.** A node that had been a replica within the last 5 s served reads again as soon as it stepped down, although its
time had stood still for 900 ms.

**Fix.** Stepping down discards the proof of its lag.

**Cost.** It serves reads one heartbeat of its successor later.

**Tests.** `DeposedPrimaryServesNoReadAtItsStoppedTime`.
