# Unauthenticated connections got authenticated clients closed

**Found by** an independent tester (a model). 3,900 connections sent blank lines, and four writers were closed.

**Cause.** The limit of 32 KiB applied to one request, not to the buffer. The buffers reached `max-input-memory`, where the largest
user is closed.

**Fix.** Such a connection is not read ahead, and all of them together hold an eighth of the limit, which causes no pressure. Beyond
that they are closed, unless they hold at most 1 KiB, so that `AUTH` still works.

**Test.** `test_unauthenticated_clients_cause_no_input_pressure` in `tests/integration/test_users.py`.
