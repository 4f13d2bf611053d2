# Stalled senders blocked all large requests

**Found by** an independent tester (a model). An application froze with 2,000 connections inside requests of 200 KB. A healthy
client's request of that size got no reply for minutes, from a node or a proxy.

**Cause.** Under input pressure one connection is read at a time, and only that one could time out: one in 2 s.

**Fix.** A paused connection times out too if its socket has no unread input (`ClientIo::has_unread_input`). One with unread input may
be blocked by the server, and must be read to tell. So for 2 s after a stalled sender is closed, the turn passes on at each check in
which its holder is idle, to the latest sender. That can fill the buffers, so idle senders are then the first to be closed at the limit.

**Rejected.** Several readers at once, or always passing an idle reader's turn: slow, healthy senders would exceed the limit together.

**Cost.** In those 2 s, slow senders interleave, and one that pauses for 10 ms can be closed at the limit. Stalled senders with unread
input are found at 50 per second. A sender that never pauses for 2 s still keeps its turn, however slow it is.

**Slow senders** therefore blocked all other large requests. Now, once a turn has lasted 2 s and the reader's socket is empty, others are read too if the rest that they
have announced fits into a sixteenth of the limit, and into half of what the reader's announced rest leaves free. Their bytes count toward that
share until their request has run. The cost is that a slow request of many arguments can reach the limit 16 MiB sooner.

**Open.** A request that does not fit still waits (`SlowSenderDoesNotBlockARequestBeyondTheExtraShare`, an expected failure). RESP announces
one argument at a time, so the reader's request may yet grow to 128 MiB, which is all that the default limit leaves under pressure. Any larger share can
thus close a healthy slow client, and so would a minimum rate. With bounded memory, either one waits or the other is closed.

**Tests.** `tests/unit/proxy/stalled_sender_test.cpp` and `test_stalled_senders_do_not_block_a_large_request`.
