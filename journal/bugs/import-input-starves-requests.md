# Import input took the serving clients' input memory

**Found by** an independent tester (a model). Beside 2,000 sources with values of 300 KB, a `SET` of 100 KB got no reply in 10 s.

**Cause.** A source's input also counted toward `max-input-memory`, and a connection became a source only after its first request
had run. Under input pressure the largest buffer, always a source's, was preferred.

**Fix.** A connection is a source as soon as its input starts with `IMPORT BEGIN` or `IMPORT APPLY`, and its input then counts only
toward the import's share.

The first version failed `SourcesWithPartialRequestsPauseWithinTheLimitAndThenFinish`: when the pressure ended, all paused sources
resumed at once, and one read of each exceeded the share. They now resume through the rate quota, the longest paused first.

**Tests.** `ImportSourceTest.PartialRequestsTakeNoInputMemoryOfOtherClients`, and its variant for an ended job.
