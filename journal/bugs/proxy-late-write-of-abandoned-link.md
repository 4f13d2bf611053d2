# Writes of an abandoned link overwrote later ones

**Found by** an independent tester (a model). After a partition of 10 s, up to 200 of 200 sold seats were held again.

**Cause.** The proxy reset the node's socket and answered `UNKNOWN`. The reset was lost, so the node kept the link, and ran
the segments that the agent delivered after the partition.

**Fix.** A link starts with its series and generation, and the node closes the earlier links of that series. Until the
primary has answered that connection again, its reads avoid the replicas, which cannot tell whether the write may still run.
That is the cost: such reads wait for an election.

**Test.** `WriteOfAnAbandonedLinkDoesNotFollowALaterOne` and `ReadAfterAnUnknownWriteGoesToThePrimaryOnce` in
`tests/unit/proxy/request_order_test.cpp`.
