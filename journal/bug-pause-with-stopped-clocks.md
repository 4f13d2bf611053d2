# A primary missed a pause

**Found by** an independent tester (a model). With the link between its replicas cut, a primary was paused for 12 s with both
clocks stopped. A checkout then succeeded 10 s after its hold's deadline.

**Cause.** The primary saw no gap, and a replica's acknowledgement released the reply whatever its clock showed.

**Fix.** A pre-vote, or a reply whose wall clock has gained 250 ms, makes the primary suspect a pause. It runs and
acknowledges nothing until a round trip has confirmed the time, and steps down if that time was behind.

A write that arrives before any such message still runs. It gets `UNKNOWN`, and commits if the same node wins the election.
Only a round trip before each request could prevent that, which was not built.

Replicas that were themselves paused or restarted do not reveal the pause until their next clock sample.

The first version watched the earlier of a reply's wall clock and shard time. That also gained when a new follower's shard time
caught up, so each election ended with a needless wait, which two tests of `ReplyReleaseTest` noticed. Now both must gain.

**Cost.** Requests wait for a round trip after a member's first pre-vote.

**Tests.** `MissedPauseTest`.
