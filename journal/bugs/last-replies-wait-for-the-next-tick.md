# The last replies of a tick waited for the commits of the next one

**Found by** a developer (a model), in the code, after a trace of the main job had shown answers that reached the proxy long after their commits.

**Cause.** A server held its replies while every uncommitted batch was from the present tick. That became true exactly when the previous tick's last batch committed.

**Fix.** `ReplyGatherer` sends at that commit. See [commit-path.md](../commit-path.md).

**Cost.** The earlier replies of that tick wait for it, for at most one interval.

**Test.** `ReplyGathererTest.LastCommitOfATickDoesNotWaitForTheNextTick`.
