# A Redis target's wrong clock deleted mirrored keys

**Found by** an independent tester (a model), also on 0.4.0.

**Symptom.** A Valkey target was 15 minutes ahead for 3 s. A later planned `promote` printed `No write is missing` with 1 of 1,001 keys.

**Cause.** The target expired the keys, and the mirror's digests said that it had them. Nothing compared the clocks.

**Fix.** A clock that is over 5 s ahead of the source's is one of the target's limits. Keys with deadlines then count as refused, and each change of a limit already sends all keys
again. Checks can miss a short step, so a planned switch also repeats the keys with deadlines before it stops the source's writes, and checks the clock once more after the drain.
An unplanned one is refused while the target is ahead of the host.

**Rejected.** The target's `expired_keys` cannot tell an early expiry from a due one. Comparing key counts would need every deadline in memory, and would miss fields.

**Cost.** A planned switch to Redis starts later by one pass over all keys, if any has had a deadline. The source still takes writes meanwhile.

**Limit.** An unplanned promotion misses a step that began and ended between two checks, or while no mirror ran.

**Tests.** `tests/integration/test_mirror_clocks.py`.
