# A message was delivered twice after a clock step

**Found by** the simulator, with the seeds 51018202 and 51022442 on 0.2.0. It needs a repeated batch, which TCP does not produce.

**Cause.** A receiver forgot a sender's offset after ten minutes of its monotonic clock, which had stepped by an hour.

**Fix.** It keeps the 16,384 latest senders, whatever their age.

**Test.** `PubSubTest.RepeatedBatchIsDiscardedAfterAClockStep`.
