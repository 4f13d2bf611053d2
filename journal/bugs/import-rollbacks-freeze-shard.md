# The rollback of many imports froze a shard

**Found by** an independent tester (a model). 400 sources each opened a job, staged 1,000 keys and disconnected. Every member then
spent 13 s in one loop iteration, and again at each replay of the log.

**Cause.** Dropping a job's staging listed the tables of all jobs, and all due jobs rolled back in one iteration.

**Fix.** The store keeps the slots of each staging area, and the supervisor bounds the work of the jobs that end in one iteration.
The tester's script now sees an outage of 0.1 s.

**Two mistakes on the way.** The first fix ended one job in each iteration. Beside a client with slow scans, 1,000 tiny jobs then
took 36 s, so the bound now counts their keys and slots. And 1,000 simultaneous commits, which had blocked a shard for 25 s, now never
finished: every member examined all slots of every committing job in each iteration. Only the oldest commits, up to 65,536 slots,
are now examined. Their outage is 0.1 s too.

**Tests.** `test_simultaneous_commits_all_publish` and `ImportTest.JobsThatExpireTogetherRollBackInSeparateIterations`. The cost of one rollback has only that measurement.
