# A Redis target's wrong clock deleted mirrored keys

**Found by** an independent tester (a model), also on 0.4.0.

**Symptom.** A Valkey target was 15 minutes ahead for 3 s. A later planned `promote` printed `No write is missing` with 1 of 1,001 keys.

**Cause.** The target expired the keys, and the mirror's digests said that it had them. Nothing compared the clocks.

**Fix.** While the target's clock is over 5 s ahead, `mirror` and `promote` store its time in the file `early-expiry`. Only keys with earlier deadlines can be missing, so `promote` fails
until that time has passed, or a mirror has stored all keys again with a correct clock. Checks can miss a short step, so a planned switch also repeats the keys with deadlines before it
stops the source's writes, [if one is missing](planned-switch-resent-intact-keys.md).

**First fix, replaced.** Keys with deadlines counted as refused while the clock was ahead. A second tester (a model) showed that this was stored only with a position: a mirror without
its source and a refused `promote` both forgot the error, and a repeated planned switch did not check. After a lead of 7 s, `--skip-refused` also deleted 1,000 intact keys.

**Rejected.** The target's `expired_keys` cannot tell an early expiry from a due one.

**Cost.** A planned switch to Redis starts later by one pass over all keys, if any has had a deadline. The source still takes writes meanwhile.

**Tests.** `tests/integration/test_mirror_clocks.py`.

**Third round.** Another tester (a model) ran the tools on the target's host. `promote` compared the stored time with the same wrong clock, took it for elapsed, and exited with 0 with 1 of
1,001 keys. The mirror now adds its host's lead over the source to the stored time. The cost is a refusal that lasts longer by that lead if the host's clock is corrected and no mirror runs.
Test: `test_promotion_is_refused_on_a_host_with_the_same_clock_error`.

While one primary of a cluster was unreachable, `refresh_identity` failed, so the mirror stored no clock error of the others: the same tester kept 668 of 1,001 keys. A failed check now also uses
the clocks that it has read. A primary that becomes unreachable while it is ahead counts as ahead until it answers. Test: `test_error_is_stored_while_another_primary_is_unreachable`.

**Fourth round: steps that no check sees.** An unplanned promotion missed a step between two checks, or while no mirror ran. Each position now has a *census*
([`key_census.h`](../../tools/cli/mirror/key_census.h)): the number of keys with an element that expires in each second. `promote` scans the target, and refuses it if a second that
is not due lacks one. Exact seconds need a bucket for each, up to 2.6 million for 30 days. So a position has only the buckets that have changed since a base file. Coarser buckets for later
deadlines were rejected, because the one that contains the present could not be checked.

A tester (a model) also lost 1,000 of 1,001 keys on a shared host whose source had been silent for 10 s: a new stream erased the source's clock offset, so the mirror trusted its own
wall clock. The feed now keeps that offset. The state also ties the source's time to the host's monotonic clock and boot ID, so `promote` does not take missing keys for due ones by the same wrong clock.
After a reboot or on another host it has only the wall clock, and no second clock can contradict that.

**Cost.** With one million keys that have deadlines, on a shared machine, in three runs each: an unplanned promotion takes 1.8 to 1.9 s instead of 0.02 to 0.04 s. The mirror's first copy takes 2.8 to 3.4 s of CPU time instead
of 1.5 to 1.9 s, and its peak memory is 740 MiB instead of 465 MiB. A slotkv target has no census.

**Tests.** `test_unplanned_promotion_detects_*`, `test_unplanned_promotion_counts_the_deadlines_of_the_census_base` and `test_mirror_remembers_the_clock_of_a_silent_source`.
