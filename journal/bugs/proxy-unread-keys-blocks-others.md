# A client that did not read blocked every `KEYS` of a proxy

**Found by** an independent tester (a model). One client pipelined `KEYS` and stopped reading. Other clients' `KEYS` and large `SCAN`s
got no reply until it closed. The queue of [proxy-keys-memory.md](proxy-keys-memory.md) had introduced this.

**Cause.** A client's next request is accepted below 4 MiB of unsent output, but its streams get no credit from 2 MiB. So its operation
reached the head of the queue, and never finished.

**Fix.** The streams of an operation are always read, so its progress depends only on the nodes. Its replies have their own limit, and the
client's next request still waits for its output.

**Test.** `ClientThatDoesNotReadItsListingsBlocksNoOther` in `tests/unit/proxy/memory_limit_test.cpp`.
