# A Redis target's wrong clock deleted mirrored keys

**Found by** an independent tester (a model), also on 0.4.0.

**Symptom.** A Valkey target was 15 minutes ahead for 3 s. A later planned `promote` printed `No write is missing` with 1 of 1,001 keys.

**Cause.** The target expired the keys, and the mirror's digests said that it had them. Nothing compared the clocks.

**Fix.** While the target's clock is over 5 s ahead, `mirror` and `promote` store its time in the file `early-expiry`. Only keys with earlier deadlines can be missing, so `promote` fails
until that time has passed, or a mirror has stored all keys again with a correct clock. Checks can miss a short step, so a planned switch also repeats the keys with deadlines before it
stops the source's writes.

**First fix, replaced.** Keys with deadlines counted as refused while the clock was ahead. A second tester (a model) showed that this was stored only with a position: a mirror without
its source and a refused `promote` both forgot the error, and a repeated planned switch did not check. After a lead of 7 s, `--skip-refused` also deleted 1,000 intact keys.

**Rejected.** The target's `expired_keys` cannot tell an early expiry from a due one. Comparing key counts would need every deadline in memory, and would miss fields.

**Cost.** A planned switch to Redis starts later by one pass over all keys, if any has had a deadline. The source still takes writes meanwhile.

**Limit.** An unplanned promotion misses a step that began and ended between two checks, or while no mirror ran. It cannot restore those keys, because the directory has only the
last position's changes. Nor can it detect them from today's state: the directory is the same with and without the step, and the target differs only in keys that the directory does not
name, and in `expired_keys`, which due expiries raise too. A stored histogram of deadlines, compared with a scan of the target, could detect it. That is untried. The expected failure is
`test_unplanned_promotion_detects_an_unobserved_step`.

**Tests.** `tests/integration/test_mirror_clocks.py`.

**Third round.** Another tester (a model) ran the tools on the target's host. `promote` compared the stored time with the same wrong clock, took it for elapsed, and exited with 0 with 1 of
1,001 keys. The mirror now adds its host's lead over the source to the stored time. The cost is a refusal that lasts longer by that lead if the host's clock is corrected and no mirror runs.
Test: `test_promotion_is_refused_on_a_host_with_the_same_clock_error`.

While one primary of a cluster was unreachable, `refresh_identity` failed, so the mirror stored no clock error of the others: the same tester kept 668 of 1,001 keys. A failed check now also uses
the clocks that it has read. A primary that becomes unreachable while it is ahead counts as ahead until it answers. Test: `test_error_is_stored_while_another_primary_is_unreachable`.
