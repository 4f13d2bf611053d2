# A library change through a proxy starved beside other changes

**Found by** a tester (a model), as a regression of [the presence check](library-change-outlives-its-client.md). Beside three connections that loaded
libraries, each `FUNCTION FLUSH` or `FUNCTION LOAD REPLACE` through a proxy got `CLUSTERDOWN` after 5 s.

**Cause.** The proxy repeats a refused change with the time of the refusal. That joined the end of the node's queue, so each change ahead of it overtook it again.

**Fix.** After such a refusal the queue waits up to 500 ms, and the repeated change takes its front. After a timeout, the queue waits for no proxy until
one has repeated a change, so a paused proxy with many changes delays it once.

**Cost.** A node's library changes pause for one round trip to the proxy for each proxied change. The changes of other nodes still compete at the sequencer.

**Distant proxies.** A proxy with a round trip over 500 ms still starved, because each of its repetitions was late. A repetition carries the time of its
refusal, so the node knows that round trip. It now waits for twice as long, up to 2.5 s, and the third attempt runs. A longer round trip cannot fit into the
proxy's default `--retry-timeout-ms` of 5 s.

**Tests.** `ProxyLibraryOrderTest.ChangeRunsAmidAStreamOfDirectChanges` and `ChangeOfADistantProxyRunsAmidAStreamOfDirectChanges`.
