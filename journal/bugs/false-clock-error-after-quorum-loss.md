# `cluster check` reported a clock error on correct clocks

**Found by** an independent tester (a model), on 0.4.0. After a quorum loss, each former primary reported that its wall clock was
701 ms ahead.

**Cause.** An unconfirmed leader's time stands still, and the health report compared the wall clock with that time.

**Fix.** It compares the wall clock with the estimate, which keeps running.

**Cost.** None in speed, availability or formats.

**Tests.** `StoppedShardReportsNoWrongClock`.
