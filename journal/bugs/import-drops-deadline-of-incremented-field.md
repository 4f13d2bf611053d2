# An import dropped a field's TTL after `HINCRBYFLOAT`

**Found by** an independent tester (a model), with Redis 7.4.0. `--follow` and an append-only file both exited 0 with a persistent field.

**Cause.** That version keeps the TTL, but logs the result as `HSET key field value`, which removes it. Redis's release notes list the fix in
7.4.6, 8.0.4 and 8.2.0. Valkey fixed the same fault in 9.0.2.

**Fix.** As for [expired fields](import-of-expired-hash-fields.md). From those versions, `--follow` fetches a hash that has had field TTLs after an
upper-case `HSET` of one field. In a file, that command makes a field with a TTL uncertain until a later one sets or removes its TTL, so the usual
`HSET` and `HEXPIRE` still imports. A hash whose final value has such a field is unsupported. Keeping the TTL instead would expire the result of a real `HSET`.

Another tester (a model) found that `HEXPIRE` with `GT` or `XX` settled the field, although its replay had no effect. A condition now settles it only if it is `NX` or `LT`, for one field.

**Cost.** Those hashes extend the pause, and count toward the 64 MiB of fetched names. A real `HSET` that removes a TTL needs `BGREWRITEAOF` if the
file's RDB base is from such a version or an older one, or if it has none.

**Several fields.** An `HEXPIRE` or `HPERSIST` of several fields settled the incremented one, although the source may have skipped it between its deadline and its active
expiry. The import then revived it. Such a command now settles no field, so its file needs `BGREWRITEAOF`: `test_ttl_change_of_several_fields_does_not_revive_an_incremented_one`.

**Open.** A log has no version of its own: a base from a corrected version is trusted, also after a downgrade or a change from 7.4.6 to 8.0.0. Trusting no base would refuse
the ordinary `HSET` of every current server. `test_increment_that_was_logged_after_a_downgrade_is_unsupported` is expected to fail.

**Tests.** `tests/integration/test_import_float_increments.py`, which emulates the log record. Its cases also ran with `HINCRBYFLOAT` on Redis 7.4.0.
