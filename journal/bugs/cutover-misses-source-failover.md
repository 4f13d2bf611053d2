# A cut-over succeeded although the source had another primary

**Found by** an independent tester (a model). `--follow` printed "The source is fenced" and exited 0, while a promoted replica
behind a partition, or the receiver of an atomic migration, acknowledged writes that never arrived.

**Cause.** The CLI asked only the followed primaries, and a primary that is cut off does not know that it was replaced. It fenced
replicas after the commits, only warned of a failure, and knew neither atomic migrations nor primaries without slots.

**Fix.** `SourceMembers` collects every node that any member has listed during the run. Before the copy, the pause and the first
commit, and after the last, each must answer, name the same owners and have no migration. All are fenced before the first commit.

**Cost.** A dead source node fails the import until it is removed from the source, or `--allow-incomplete` is given. The pause includes
two rounds of requests to all nodes.

**Limit.** A standalone primary keeps no record of a replica that disconnected before the run began, so only [an earlier run's record](repeated-follow-misses-failover.md) finds it.

**Tests.** The first five of `tests/integration/test_import_cutover.py`.
