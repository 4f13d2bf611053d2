# Pairs of source connections and jobs took uncounted memory

**Found by** an independent tester (a model). Each of 2,000 connections used each of 1,000 jobs, and the primary far exceeded `maxmemory`.

**Cause.** Each pair took a node in each of two sets.

**Fix.** A connection has one bit for each open job, so about 128 bytes at the limit of 1,024 jobs.

**Cost.** The end of a job visits every source connection, and the end of such a connection every job.

**Tests.** `SourceConnectionsTest`.
