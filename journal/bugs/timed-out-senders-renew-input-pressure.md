# Stalled senders blocked large requests repeatedly

**Found by** an independent tester (a model). 150 connections stalled once. Most remained after 45 s, and large requests of healthy
clients kept stopping for up to 2 s.

**Cause.** A check stopped closing timed-out connections just below half of the limit. The others were resumed, which restarted their
timeouts, and the next request renewed the pressure.

**Fix.** A check that starts under pressure closes every connection that has timed out.

**Rejected.** Checking for 2 s after the pressure ends: resuming has restarted the timeouts by then.

**Cost.** More stalled connections are closed than ending the pressure requires.

**Test.** `NoTimedOutSenderRemainsWhenThePressureEnds`.
