# One request for identical reads

One seat map of 7.5 KB that everyone reads is limited by one node's sends, and each proxy copies each reply twice.

## Options

| Option | Verdict |
|---|---|
| A cache, or joining a request that is in flight | A reply could precede a write that was acknowledged before the read began, which breaks P6 |
| Joining a request on another client's circuit | That client's writes, backpressure and disconnect would affect the others |
| Merging the identical reads in one pipeline | Only adjacent ones are safe: with a read of another key between them, the second would go backward. It does nothing for pools |
| A circuit that belongs to no client. Chosen | A read joins while the connection to the server has not been flushed since the request was appended |

Only the last was built. The request is appended at once and leaves with the next tick, so sharing adds no wait. Its position is the highest that the circuit has seen,
and a client with a higher one starts another request. The shared circuit has no retry logic: after an error, a refusal or a close, each read takes the ordinary path.
Only a hedge or a new primary moves the reads together, because one slow node would otherwise multiply the load on the next.

A node orders only the requests of one circuit. So a connection cannot share while it has other requests on that shard, and its next one waits for the shared reply.
That is why small replies never share: the on-sale's hot keys would make pipelines wait for little gain.

## Measurements

One run each, on a loaded 32-vCPU Xeon VM, with three shards on tmpfs. The generator rewrites the value every 100 ms and checks each version.

| Load | Before: reads/s, server µs, proxy µs | After |
|---|---|---|
| 600,000/s offered to four proxies | 237,000, 11.0, 8.9 | 600,000, 1.8, 4.0 |
| 100,000/s, one proxy | 9.5, 7.5 | 5.5, 4.8 |
| 40,000/s, pooled | 12.6, 18.5 | 13.7, 17.0 |
| 30% of the on-sale, on the same connections | 10.1, 4.4 | 9.7, 4.6: almost nothing is shared |

The rest is the kernel's copy to the client's socket. With TLS to clients, the proxy copies the shared reply for each.
