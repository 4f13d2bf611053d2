# A recovered shard acted as an owner before its survey

**Found by** an independent tester (a model), except the first, which the manual stated. [The survey](migration-before-gossip.md) held
back only writes and handoffs. The rule is now that a recovered shard claims no slot in any way until it is complete.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `GET` returned the old value of a slot that had moved | Reads were exempt | Admission holds every request but those of repairs | `test_recovered_shard_answers_no_read_of_a_slot_that_it_has_handed_off` |
| A backup had 50 sold seats as free, with status 0 | `BACKUP BEGIN` passes no admission | It checks the survey and disputed slots | The same |
| A repeated `shard recover` lost five later writes | `CLUSTER RECOVER` was also the waiver | The waiver is `RECOVER SKIPSHARDS` | `test_recover_can_skip_a_shard_that_does_not_answer` |
| Two shards owned a slot at the same epoch | A recovered target had forgotten that it passed the slot on, so the source revoked its handoff | A revocation needs the answers of all shards, which show the later owner | `test_recovered_shard_reclaims_no_slot_that_its_recovered_target_has_passed_on` |
| One broken link stopped the survey, and `cluster check` passed | Only the primaries exchanged messages, and the wait was only logged | Replicas relay both messages. The wait is the `unavailable_reason` | `test_recovered_shard_serves_despite_a_broken_link_between_primaries` |
| An upgrade stopped a shard that 0.2.0 had recovered | That release stores no survey | An automatic waiver, since [removed](automatic-survey-waiver.md) | `test_upgrade_surveys_a_shard_that_was_recovered_earlier` |

Letting the target withhold its answer until its own survey is complete would deadlock two shards that dispute slots with each other.
`shard recreate` used a read as its barrier, so it needed another for a shard that awaits a second lost one
(`test_recovered_shard_serves_once_two_lost_shards_are_recreated`).

The simulator counted a cluster as converged while a write still waited for the survey, and that write then ran during the final reads
(seed 720271). Convergence now includes the survey.

**Cost.** While another shard has no reachable primary, a recovered shard serves no reads either, and `/readyz` fails. Ending that wait takes
`shard recover --skip-other-shards`. A slot whose target never took it stays disputed until all shards have answered, even with that flag.

A survivor that had missed `add-shard` needed [a further fix](survivor-misses-added-shard.md).
