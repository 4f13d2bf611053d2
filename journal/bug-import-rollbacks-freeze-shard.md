# The rollback of many imports froze a shard

**Found by** an independent tester (a model). 400 sources each opened a job, staged 1,000 keys and disconnected. Every member then
spent 13 s in one loop iteration, and again at each replay of the log.

**Cause.** Dropping a job's staging listed the tables of all jobs, and all due jobs rolled back in one iteration.

**Fix.** The store keeps the slots of each staging area, and the supervisor ends one job in each iteration, commits included.
The tester's script now sees an outage of 0.1 s.

**Test.** `ImportTest.JobsThatExpireTogetherRollBackInSeparateIterations`. The cost of one rollback has only that measurement.
