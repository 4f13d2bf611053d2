# Stalls and memory growth around a mirror

**Found by** a code review and independent testers (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `BLPOP` and `XREADGROUP` stayed blocked on the source of a planned switch | Only a change of role woke waiters | A change of `read-only` wakes them too, also those of proxies, and admission then refuses them | `test_blocked_clients_leave_a_read_only_cluster` |
| They also stayed on Redis after an import's cut-over | Its fence refuses only new commands | The fence closes their connections | `test_blocked_clients_leave_a_fenced_redis` |
| Resharding a Valkey target blocked the mirror and every promotion | The fence refuses `MIGRATE`, so the slot stayed open | The mirror cancels a migration that has been open for 2 s. No key can have moved | `test_migration_that_the_fence_stalls_is_cancelled` |
| The mirror grew without a bound during an outage | It kept the name of every written key until the next position | Beyond 32 MiB, the names' slots replace them | `test_mirror_memory_follows_the_data_during_an_outage` |

**Cost.** After such an outage, the next position compares all keys of those slots. A write to a key of a standby runs each `XREAD` that is blocked on it.
