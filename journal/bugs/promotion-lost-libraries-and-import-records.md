# A promotion lost libraries and import records

**Found by** independent testers (models).

**Symptoms.** `promote` silently deleted the target's own libraries. If the target refused a library, or all of them together exceeded one script timeout,
it failed with the fence already lifted. A promoted standby applied a finished import again, which revived deleted keys.

**Cause.** One `FUNCTION RESTORE ... FLUSH` followed the fence's removal, and a position had no import records.

**Fix.** Libraries are loaded one by one behind the fence, in a planned switch before the source becomes read-only. Another writer's library changes only
with `--replace`. Redis refuses `FUNCTION LOAD` both in a script and in a fenced `MULTI`, so the mirror blocks its connection with `WAIT`, waits until the server
has buffered the requests that lift the fence, load and restore it, and then unblocks it. The server runs the three in one turn.

A position has the source's import records and committed IDs, and `promote` stores them with `CLUSTER SETMIRRORIMPORTS`.

**Cost.** A Redis target must permit `WAIT`. Each stored position includes the import records.

**Tests.** The tests of libraries and `test_promoted_standby_applies_no_import_again` in `tests/integration/test_mirror_contents.py`, and
`test_redis_that_refuses_a_library_stays_fenced`.
