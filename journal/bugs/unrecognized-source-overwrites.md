# A source under another identity overwrote later writes

**Found by** an independent tester (a model), in three forms: a server that restarted at another address, a symbolic link to a newer
backup, and a pipe or another cluster node with another `--to-shard`.

**Cause.** A run that recognized no origin assumed a new source. The stored replication ID preceded the first `PSYNC`, which changes it.
Only the canonical path was stored. Only the hints were independent of the destination.

**Fix.** No list of aliases is complete, so `--replace` no longer depends on one: it needs `--restart` wherever any import has published keys
and the slot still has keys. Without `--replace`, that rule would refuse every second source, and a repetition can only revive
deleted keys. For that case the origin gains the three missing aliases.

**Cost.** A second source with `--replace` needs `--restart`, and its resumption needs the `--slots` that the error names.
`test_live_keys_win_unless_replaced` now expects that refusal before it adds `--restart`.

**Tests.** `test_replace_needs_restart_for_the_keys_of_any_earlier_import`, and the last three of
`tests/integration/test_import_finished_slots.py`.
