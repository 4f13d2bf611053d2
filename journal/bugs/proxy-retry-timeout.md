# Requests through the proxy outlasted the retry timeout

**Found by** a review (a model) of every path that retries a request. It began with an `MSET` that got no reply for 30 s in a tester's script.

**That script was at fault.** It isolates a replica by dropping the packets of its ephemeral ports, and Linux gives the same port to
connections with other destinations. One of over 400 runs hung, and it was the only one in which the client's own socket had such a port.

**What the review found.**

| Path | Effect |
|---|---|
| Only a wait for a route checked the deadline | A read whose stream was aborted each time was resent for ever. By reading, so was a refused request whose stream closed over 2 ms after the refusal |
| Only the first request of a pipeline had a deadline | Each write to a slot that stayed `migrating` took 5 s in turn, because other clients' replies showed the shard as up |
| A request behind a blocked one had no deadline | A pipeline took 5 s for each unreachable shard |
| Only a shard's own record could discredit the source of the map | With a cut-off source whose shard then stopped, a moved slot got `CLUSTERDOWN` for as long as the cut lasted |

**Fix.** A request has a retry duration that only grows, and one function compares it with the timeout, both in a wait and after each
failed attempt. A deadline for every retried request was rejected: it would also run while a client does not read its earlier replies.
After 1 s of retries, the proxy takes the map from another shard. A timeout marks a shard as down only if its primary refused the
request, or has been unusable for half of the timeout.

**Cost.** The requests that were pipelined behind a refused one, for the same shard, can time out with it. While requests time out, a
proxy loads one whole map per second.

**Tests.** `tests/unit/proxy/retry_timeout_test.cpp`.
