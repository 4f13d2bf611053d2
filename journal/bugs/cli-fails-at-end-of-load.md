# `slotkv` failed at once on a node that was finishing its load

**Found by** an independent tester (a model). `cluster create` and `backup` reported a closed connection despite `--timeout`.

**Cause.** A node closes the connections that it has accepted while loading. The CLI retried that only after an earlier attempt
had shown that the node was starting, since a TLS mismatch looks the same.

**Fix.** It fails only if a node closes two connections in a row.

**Cost.** A TLS mismatch takes one more attempt.

**Tests.** `tests/integration/test_starting_seed.py`.
