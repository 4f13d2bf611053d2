# Under input pressure, 50 large requests completed per second

**Found by** an independent tester (a model). 2,000 connections each sent 200 KB, and waited for over 20 s on an idle primary.

**Cause.** Only the pressure check, every 20 ms, selected the one connection that is read.

**Fix.** A reader whose request is complete passes the turn at once, in the order of the last check. That stops while the input exceeds
both its size at that check and 9/16 of the limit, so that requests that wait for a shard do not accumulate faster than before.
The tester's burst takes 1.5 s on a node and 2 to 3 s through a proxy.

**Cost.** Waiting requests can take a sixteenth of the limit sooner.

**Test.** `StalledSenderTest.CompleteRequestPassesTheTurnAtOnce`.
