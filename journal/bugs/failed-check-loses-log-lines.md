# A failed check lost the log line with its cause

**Found by** a review (by a model) of the change that moved log writes to a thread.

**Symptom.** A server that cannot apply a committed entry logs why and aborts. Its log could end without that line.

**Cause.** The line was only queued, and `std::abort` runs no exit handler. Every failed check lost the queue in the same way.

**Fix.** A failed check flushes the queue before it aborts.

**Cost.** With a stalled log file, the abort takes up to 2 s longer. A crash by a signal can still lose queued lines.

**Test.** `StderrLogDeathTest.FailedCheckWritesTheQueuedLines`.
