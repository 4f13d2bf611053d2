# One resumable feed per shard

## The problem

A message was logged, immediate or both. Nodes restored their order in `MessageSequencer` and proxies in `FeedMerger`, each by its own
timeouts. Six known issues came from that, a broken link silently dropped committed messages for another shard's subscribers, and a new
proxy subscriber got the event of an earlier write in 28 of 60 rounds. An unlogged message has no position, so no recipient can tell
whether it has missed one.

## The decision

Every message is logged, and a consumer reads each shard's committed messages with a cursor.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Push or pull | Long polling | Peer messages can be lost and reordered, so push needs its own window and retransmission. Pull gets both from the cursor. It costs a request per response, and limits a feed to 512 KiB per round trip: 40 MiB take 8 s instead of 3 s over a link of 200 ms |
| Where a subscription starts | At a read barrier of each shard, separately for each subscription | The consumer's cursor, which is what delivered old events. A member's commit index without a quorum round is too old on a deposed primary |
| A shard that does not answer | Confirm after 1 s, and start by the age of each entry | Refusing would let one dead shard stop all pub/sub. Closing whenever the shard returns would close all of its late subscribers. Delivering from the cursor can deliver old events |
| Counts for a proxy | Each consumer registers its counts with every primary | A query per `PUBLISH` adds a round trip. The chosen way costs each primary the memory of the cluster's topics, and also works in scripts |
| `PUBLISH` on a replica | Hold the connection's output, and forward in batches | Parking the request would allow one message per commit and connection |
| Scripts that publish through a proxy | The node refuses one that the proxy has marked as unordered | Treating each script as a message would serialize pipelined scripts across shards. The Lua scanner was a second parser of Lua |
| Rolling upgrade | Log messages, and refuse or close subscribers | Keeping the old protocol would keep all the deleted code. Refusing `PUBLISH` too was built first, but fails each checkout that publishes |

## What failed on the way

- Slots that moved back and forth deadlocked two feeds. A feed that waits must count as delivered up to the waiting entry.
- A reader accepted the first answer that its cursor was evicted. In the simulator, one restarted member then closed the subscribers
  of the whole cluster, although the other two had the entries. It now asks each member twice.
- The age of an entry first came from a replica's estimate of the shard time. While it catches up, that is the time of its last entry, so old
  entries looked new: 4 of 100 seeds delivered a message from before the subscription. It now uses the upper bound, or reports no age.
- A consumer first skipped the handoff dependency on a source that had never answered, which reordered messages in 1 of 100 seeds. It now
  skips only handoffs that precede all of its confirmations.
- A proxy of 0.3.0 ignores an error reply to its feed request, and its subscribers would stay open without messages. It closes them if the node
  answers `OK` and closes the circuit.
- A step of the consumer's monotonic clock made its subscriptions look an hour old, and its round trips an hour long. The first delivered old
  messages and the second stalled feeds for 10 s, in 5 of 500 seeds. Late timers now void the ages of earlier subscriptions, and samples are capped.
- A late subscriber at first skipped the entries that a member had applied before the subscription, by their age. A step of that member's clock
  then caused a silent gap in 1 of 300 seeds. Ages may now only prove that a message is later. Any other message, or missing history, closes the subscriber.

## The cost

`benchmarks.measure_pubsub`, one shard with `fsync`, three alternating runs on a machine with a load average of 40 to 55.

| Case | 0.3.0 | Feed |
|---|---|---|
| Messages/s in pipelines of 64, 1 subscriber | 878,000, 841,000, 502,000 | 125,000, 72,000, 44,000 |
| 1 subscriber on a replica | 345,000, 340,000, 258,000 | 286,000, 71,000, 67,000 |
| 100 subscribers | 76,000, 67,000, 65,000 | 59,000, 27,500, 27,300 |
| 1,000 subscribers | 9,800, 5,800, 5,700 | 5,800, 5,600, 4,000 |
| Median latency of a lone message, ms | 0.04, 0.06, 0.07 | 1.6, 3.6, 5.1 |
| The same from a script that writes | 2.9, 2.9, 4.0 | 3.1, 3.2, 3.4 |
| The last of a million `expired`, ms | 1,424, 1,605, 1,698 | 1,459, 1,517, 1,695 |

The publisher awaits each pipeline's replies, so it gets 64 messages per commit, and the spread is that of the shared disk. Messages that were
already logged cost the same as before.

## A dependency that times out

One of 4,800 unused seeds (910001334) showed a subscriber that stayed open across a gap. Its node could not read its own shard for 14 s, a slot
migrated away meanwhile, and after the timeout of 10 s the consumer delivered the target's messages. It would have closed the subscriber only when the
source's message arrived, which may be never. The timeout now closes the subscribers at once. The cost is one reconnection for subscribers whose channels
had no such message. The two tests of that timeout expected the later message before the close, and now expect none.

## Details as of 0.4.0: feeds

Each member keeps the messages and events of its latest committed entries. A node or proxy with subscribers reads one *feed* per shard,
by long polling with a cursor: the shard, its recovery epoch and a log index. It prefers the primary, and resumes at another member
when that fails or is 300 ms late. A node reads its own shard from itself, and reads no other while it has only shard channels. So
prefer shard channels on the nodes of a large cluster. An idle feed costs one request per second, and a busy one carries 512 KiB
or one entry per round trip.

A request carries the changes of the subscriber counts, and a filter of 2 KiB with one bit for each channel and for the literal prefix of
each pattern. With 1,000 channels, 6% of other channels pass too. A pattern that starts with a wildcard passes all.
`src/pubsub/feed_protocol.h` defines the messages.

## Details as of 0.4.0: through the proxy

A subscriber on a proxy receives the messages and events of all shards, and gets no `sunsubscribe`. Give all members of a
shard the same `notify-keyspace-events`, because the proxy may read any of them.

- The replies of `PUBLISH`, `SPUBLISH` and `PUBSUB` count the subscribers of all proxies and nodes. A primary counts those of the
  processes that reach it, so its counts are incomplete for a moment after a failover, can lag for 2 s after it was late, and
  keep a crashed node's for 5 s.
- A connection that has subscribed reads from the primaries, so it sees every change that a message has announced.
- `CONFIG SET notify-keyspace-events` goes to every member, and gets `UNKNOWN` if one does not answer. Only a member that its
  primary reports as down is not awaited.
- A connection's messages without keys go through one shard until that is removed. While it is down, they wait and fail like
  requests for its keys, and a new connection selects another shard. A script or transaction with keys publishes on their shard.
- A message waits for its connection's earlier writes on other shards. So does a script that has a `WATCH`, or whose connection has
  published from a script. Any other script that publishes too early is rolled back and sent again.
