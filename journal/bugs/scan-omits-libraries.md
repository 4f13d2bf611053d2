# A scanned import silently omitted all libraries

**Found by** an independent tester (a model), on 0.4.0. A read-only user may not run `FUNCTION LIST`. The import exited with 0 and
no library.

**Cause.** The error reply was read as an empty list.

**Fix.** From version 7.0, the error stops the import, unless `--skip-unsupported` is given.

**Cost.** A user without that permission needs the flag.

**Tests.** `test_scan_fails_if_the_libraries_are_unreadable`.
