# `cluster check` and `drain` passed beside a voter that could not replace a stopped one

**Found by** independent testers (models), in four ways: a clock offset of 200 ms, a low disk, a broken link between the two replicas, and a stalled data
directory beside a working log. Both commands succeeded, and the next stop halted every shard.

**Cause.** Health was derived from what replication does anyway. That uses only the primary's links and the server's log, and a majority outvotes a wrong clock.
So nothing exercised what the two survivors would need. `drain` also had its own, shorter list of problems.

**Fix.** A `HealthProblem` names the members that it impairs: one, or a pair. `check` fails on any problem, `drain` and `restart` on one that does not name the
member to stop, and `/readyz` on one that names its own node. Two probes supply the missing facts:

- `MemberProber` sends one gossip message per second to each other voter that the map lists as up. The reply's wall time must lie within 70 ms of the round trip, so no
  delay looks like an offset. Three samples are needed, because a process can be descheduled after it has read its clock. A member that disagrees with both others
  says so in its replies, and then is the only one to report.
- `DirectoryProber` has one byte written and synced every 5 s. A server runs one probe at a time, and a waiting one counts as stalled only while none completes.

**Rejected, by reasoning.**

| Option | Why not |
|---|---|
| Lower the threshold for the offset from the shard's time | Clocks at +45 and -45 ms are both near it, and cannot serve together |
| Rewrite the state files as the probe | That holds the node's log lane, so it would delay commits, and turn a stalled directory into a lagging member |
| Probe only when `check` asks | Every `check` would wait for a sync and a timeout, and alerts would see nothing |

**Cost.** Four small messages per node and second, and one sync per node every 5 s. With 36 shards at 144,000 operations/s and a shared disk, two runs each
showed no difference beyond the noise: 15.4 and 16.8 µs per operation with the probes, and 18.6 and 18.1 without. The full on-sale was not measured. A fault is reported after up to 1.5 s (clock), 6 s (link) or 15 s (directory), and
`check` can pass until then. Links and clock pairs are probed only once the shard has format 5. One stalled directory is also reported by the other nodes of its server.
A node with a low disk or a wrong clock is not ready although it serves.

**Tests.** `tests/unit/node/usable_voter_test.cpp`: after one or two random lasting faults, a host that may stop is stopped, and writes must resume within 2 s. With
pauses, loss, slow disks and ordinary skew, no problem may appear. Each has 100 seeds, and passed with 2,500.
Without the probes, eight of the first test's 100 fail. `test_only_the_member_with_a_full_disk_can_be_drained`.
