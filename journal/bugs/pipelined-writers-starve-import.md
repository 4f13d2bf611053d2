# Pipelined writers starved an import

**Found by** an independent tester (a model). Beside 1,000 saturating writers, a healthy source was not read, and its job ended as idle.

**Cause.** Sources got no quota while the uncommitted log was long, whoever had written it.

**Fix.** They then get it every 40 ms, as they do while a member lags.

**Cost.** An import can add to a long uncommitted log. Under the tester's load it is still slow: 5 MB took 58 s.

**Test.** `SourceIsReadWhileOtherClientsKeepTheUncommittedLogLong`.
