# A write pause left a Redis target unfenced

**Found by** an independent tester (a model).

**Symptom.** A target had `CLIENT PAUSE WRITE` for 13 s while a switch loaded a library. `promote` failed, and both sides accepted writes.

**Cause.** The pause admitted the `CONFIG SET` that lifts the fence, and postponed `FUNCTION LOAD`. The reply timeout closed the connection, which discarded the restoring command.

**Fix.** An empty `EVAL` precedes the three commands. The fence admits it and a pause postpones it, so they run together or not at all.

**Cost.** One more command for each library.

**Test.** `test_fence_stays_when_a_pause_postpones_a_library`.
