# A slow, large write ran again for ever on a nearly full disk

**Found by** a developer (a model). Three nodes shared 900 MB. A transaction of 210 `COPY`s, which ran for 1.5 s, got no reply, and
blocked its primary again every 6 s.

**Cause.** The size of a write's effects is known only after it has run. If it exceeds the credit, the write is rolled back, and asks
the members for a reservation, which lapses after 500 ms. Only running the whole write again renewed the request. The next attempt
came seconds after a slow one, so it found no reservation, and also restarted the timeout of the refusal.

**Fix.** A waiting request keeps the size of its effects. Its retries repeat only the request for space, and it runs a second time
once that is granted. The transaction now gets `OOM` on 900 MB, and succeeds on 1,200 MB.

**Cost.** Eight bytes for each connection. A waiting write whose effects would have shrunk meanwhile is judged by their earlier size.

**Test.** `DiskBudgetTest.WriteBeyondItsShareRunsAgainOnlyWithItsReservation` counts the executions, four without the fix. The
simulator charges time to every request alike, so it cannot show the endless repetition.
