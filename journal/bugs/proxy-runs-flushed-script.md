# A proxy ran a flushed script

**Found by** an independent tester (a model). After `SCRIPT FLUSH` on a node or another proxy, `EVALSHA` through a proxy still ran the script.

**Cause.** A proxy sends the sources that it has seen to any node that lacks them, and never heard of the flush.

**Fix.** A node reports the sequence of its last flush on each link, and the proxy then forgets its scripts. The proxy sends that sequence with
each source, so a node whose report is still in transit ignores the source.

**Cost.** One frame on each link for each flush, and one byte in the answer to a ping. Both the node and the proxy must be upgraded.

**Test.** `FlushOnANodeRemovesOnlyTheEarlierScriptsOfAProxy`, `ProxyThatHasNotHeardOfAFlushCannotCacheItsScript`.
