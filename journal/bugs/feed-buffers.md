# One message was copied for each proxy outside every limit

**Found by** an independent tester (a model). A `PUBLISH` of 60 MiB with 40 proxies took a node to 3 GiB.

**Cause.** Each feed had a buffer of its own, and the output limits saw it only afterwards.

**Fix.** One buffer holds the messages for all feeds. Each feed's batch is built in turn, after its admission.

**Test.** `tests/faults/test_feed_memory.py`.
