# valkey-glide resends a watched transaction without its `WATCH`

**Found by** an independent tester (a model). After a migration or a leadership transfer, `EXEC` overwrote another buyer's write.

**Cause.** The library follows the `MOVED` of `EXEC` with only `MULTI` to `EXEC`, like those of `clients-resend-without-watch.md`.

**Remedy.** None in the server, since the new owner sees an ordinary transaction. The manual and the known issues now name the library.

**Test.** `test_watched_transaction_fails_after_a_migration` in `tests/clients/test_resent_transaction.py`, which is expected to fail.
