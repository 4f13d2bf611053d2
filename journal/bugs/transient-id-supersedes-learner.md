# A repeated replacement left the new node outside the membership

**Found by** the simulator (seeds 981020330 and 730000247 of 0.4.0). The learner had lost its disk. An operator read the ID of the empty
node just before that took over its former one, and repeated the request with it. Seed 369 of cd87b803 with `low-disk` had been taken for a bug of low disks.
There a delayed request named the new node's previous process, just after a request for the present one.

**Cause.** The primary removed the learner and added that ID at the same address. No node had it any more.

**Fix.** A request for the address of the present replacement's learner keeps that learner, as `replace-node` does once its map lists it.
A refusal would need to know that the learner runs, which the primary cannot while it recovers.

**Cost.** None.

**Test.** `ReturningLearnerTest.RepeatedReplacementWithATransientIdKeepsTheLearner`. The fix alone, applied to their commits, makes the three seeds pass.
