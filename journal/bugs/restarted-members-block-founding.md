# Two restarted new nodes blocked a founding

**Found by** an independent tester (a model). `create` or `add-shard` timed out while the founder could not reach the two other nodes, which then
restarted. Every repetition timed out. No data is lost.

**Cause.** An unconfigured node draws a new ID at each start, so both joined as members with lost disks, and could not vote. `resume_foundings`
acted only if the founder itself was recovering, as after [a power loss](power-loss-while-founding.md).

**Fix.** It also acts if both other members are unconfigured and recovering, and no map has a published record of the shard.
The other conditions and the request are the same. It names every member as running, so nothing is erased or discarded, and the founder keeps its log.
Matching the members by shard ID or node ID had no effect: they report neither of the planned ones yet. They are matched by address.

**Limit.** A repetition that starts before the founder has reached both nodes still times out. The next one succeeds.

**Test.** `test_founding_resumes_after_its_unreached_members_restart`.

**Open.** Its tester (a model) restarted both members again just after that recovery. They then have an identity, and no repetition resumes.
The case `second-restart` is expected to fail, but not strictly: it passes if a member gets the log before the kill.
The trigger stays narrow, because [a wider one lost data](repeated-create-recovers-stale-founder.md).
