# A proxied blocking pop lost its element in a failover

**Found by** an independent tester (a model). `BLPOP` got `UNKNOWN` with an empty list, and an RQ worker exited at that error. Any
reply over 4 KiB did the same.

**Cause.** The proxy gave a blocking command no write ticket, and nodes logged no large reply.

**Fix.** Each attempt has a ticket. Replies of up to 4 MiB are logged, and kept in a separate 32 MiB, so that they evict no small
record. The proxy buffers such a reply instead of streaming it, because a partial reply cannot be recovered.

**Cost.** A write with a large reply logs those bytes, and each member may use 32 MiB more.

**Tests.** `LostReplyTest.BlockingPopGetsItsElement` and its neighbors, and `ReplyHistoryTest.LargeRepliesEvictOnlyEachOther`.
