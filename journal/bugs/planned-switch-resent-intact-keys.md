# A planned switch sent intact keys again, and exceeded the target's memory

**Found by** a tester (a model), before the release. 0.4.0 did not have it.

**Symptom.** A current Redis or Valkey target had 15% of free memory and a list of 20 MB with a deadline. A planned `promote` timed out. With `volatile-lru`, the target evicted keys in an
endless series of copies. With `noeviction`, a later `--source-fenced --skip-refused` deleted 4,784 intact keys.

**Cause.** Each planned switch repeated all keys with deadlines, in case [the target's clock](target-clock-expired-mirrored-keys.md) had expired some. A request counts against `maxmemory`.

**Fix.** The mirror first counts the target's keys by deadline, and repeats them only if one is missing or the count fails.

**Cost.** The count replaces the repetition: about 2 s for each million keys, during which the target does not advance. Like an unplanned promotion, it accepts the absence of keys that are due within 5 s.

**Limit.** If a key is missing, all keys with deadlines are still repeated, because the census has no key names.

**Tests.** `test_planned_promotion_sends_no_intact_key_again`. `test_planned_switch_restores_the_keys_of_an_unobserved_step` covers the repetition.
