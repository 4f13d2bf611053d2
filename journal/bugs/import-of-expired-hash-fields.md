# Imports guessed the effects of expired hash fields

**Found by** three independent testers (models), with Valkey 9.1 and Redis 8.8. Each case needs a command in the 100 ms between a field's
deadline and its active expiry.

| On the source | Result of the import |
|---|---|
| `COPY`, then `HSETNX` of that field in the copy | The write was lost |
| `HEXPIRE` of that field and a live one | An append-only file revived the field |
| `HDEL` of the last live field, then a write | The key lost its TTL |
| The same `HDEL`, then `RENAME` | `--follow` stopped with "no such key" |

**Cause.** The source skips the expired field, but logs the command as it received it. The replay expires nothing, so it applied the
command to that field too. The source's own replicas diverge in the same way.

**Fix.** `--follow` remembers which hashes have had field deadlines, and fetches one during the pause after `HDEL`, `HGETDEL` or `COPY`.
A file has nobody to ask. Refusing every such command would refuse most logs with field TTLs, since active expiry is logged as `HDEL`. So
`UncertainFields` tracks the fields that a command may have skipped, until a later one overwrites or deletes them. The key is unsupported
only if a later command or the final value depends on one.

A random workload on 100,000 pairs of hashes with TTLs of 1 and 30 ms ran for each source and method, with and without active expiry.
Between 127 and 643 keys of each file were unsupported. One key differed: the replay refused a logged `COPY`, because its destination still had
an expired field. A logged `COPY` now always replaces.

**Cost.** The pause includes the fetch of each hash that lost a field during the copy and has had field TTLs. They count toward the 64 MiB
of names of fetched keys. Some files that were imported correctly by luck now need `BGREWRITEAOF`.

**Tests.** `tests/integration/test_import_expired_fields.py`.
