# Abandoned writes ran when their node regained the leadership

**Found by** an independent tester (a model). 155 of 200 sold seats were held again.

**Cause.** The frame that closes a stream follows its requests in the same TCP connection, and a request named no term.

**Fix.** The proxy tells each node the term and the slot epochs of its map, and the node refuses a write in a later one. The
epochs cover a slot that leaves and returns. Cost: one frame for each change of a shard, and a retry after 2 ms while the map
is outdated.

**Test.** `AbandonedWriteDoesNotRunInALaterTerm` and `WriteIsRefusedIfItsSlotHasLeftAndReturned` in
`tests/unit/proxy/request_order_test.cpp`.
