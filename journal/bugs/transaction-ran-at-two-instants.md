# The holds of one transaction expired 200 ms apart

**Found by** an independent tester (a model), with a write pause on the decider.

**Cause.** Each part computes its relative deadlines when it runs.

**Fix.** Votes carry their time. The decider refuses if two parts with relative deadlines are over 20 ms apart, and the proxy retries. If a retry is
refused too, the cause is a clock offset or the commit latency, and the proxy accepts that much for 1 s.

**Rejected.** One time for all parts, or running those commands on the decider, lets one wrong clock expire another shard's keys. Backdating
the decider's commands creates keys that are already expired.

**Cost.** One more attempt after a delay, and two each second beside a lasting one. Deadlines still differ by the accepted spread, and stream IDs by any delay.

**Test.** `OwnerRulesTest.RelativeDeadlinesOfATransactionIgnoreTheDelayOfOnePart`.
