# Closed connections of flapping sources used up the client limit

**Found by** an independent tester (a model). 2,000 reconnecting sources left 15,800 connections in CLOSE_WAIT. A third or more of
new serving clients were refused, and the job stayed open.

**Cause.** A paced source is not read, so its FIN was seen only at its turn. Nothing limited the sources' connections.

**Fix.** Sockets are polled for EPOLLRDHUP. A hangup may be a half-close by a source that awaits its replies, so 64 such sources are
still drained, and further ones are closed. Sources have their own share of the connections.

**Cost.** A source beyond either limit is closed with `IMPORTFULL`, and must resend.

**Tests.** `ImportSourceTest` in `tests/unit/node/import_source_test.cpp`, and the scenario with 2,000 retrying sources in
`tests/faults/test_feared_failures.py`.
