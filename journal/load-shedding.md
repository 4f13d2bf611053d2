# Load shedding

## Problem

At four times its capacity a shard only queued: 1% of checkouts finished within 50 ms, and p99 was still 3.6 s two seconds after an overload of 3 s.
A checkout shares its connection with the reads before it, so no scheduling among connections can help it.

## Who may be shed

| Option | Verdict |
|---|---|
| Everyone, by a detector of open-loop traffic | Not built. Once a socket is full, twenty bulk readers and an open-loop crowd send the same bytes at the same times. Any detector would break some program that works with 0.3.0 |
| A server setting alone | A batch job during the on-sale would get errors too |
| **`CLIENT CAPA overload`, plus a setting for libraries without a connect hook** | Chosen. Older servers accept and ignore the capability |

The cost is that an unchanged application on default settings gets no protection.

The error has its own code, because cluster clients retry `TRYAGAIN`, and reload their maps after `CLUSTERDOWN`. Later commands of a pipeline still run.
Failing them too would fail the checkouts of unrelated callers on a multiplexed connection.

Transactions are never shed. Their queued commands have been parsed and copied by the time of `EXEC`, and if shedding could not keep up, a last
tier would leave no goodput. Transfers needed no change: `TransferScheduler` already yields when its loop is 90% busy, which precedes any queue.

## Measuring the delay

Most of a backlog is in the socket, without timestamps. The shedder notes the end of a connection's input, including `FIONREAD`, serves for
`shed-delay-ms`, and sheds the rest up to that mark. A full socket hides more in the client, so a late connection stays late while its socket has 32 KiB, for
at most ten delays. The state is per node and not per server, since a busy neighbor shows up as delay anyway.

A proxy's requests queue at the nodes, up to 4,096 for each client. The age of the oldest would signal too late, after four times as much has been
admitted (calculated). It uses the unanswered requests divided by the recent reply rate. With fixed samples of 20 ms, a test with slow reads needed up to 37 s to
see an error. We suspected the node's coalesced replies, extended samples to the next reply and lengthened the test's pipelines; it then took under 7 s.

## Steps

Single runs of 4 s on reserved cores of a loaded VM, with the log on tmpfs.

| Setup | Design | Served/s | Checkouts within 50 ms | p99 of the last second, ms |
|---|---|---|---|---|
| Three nodes on one core, 1.3 million/s offered | No shedding (3 s) | 713,000 | 1% | 2,163 |
| | Shed when a request's turn comes | 557,000 | 5% | 1,262 |
| | Also stay late while the socket is full | 533,000 | 14% | 795 |
| The primary on its own core with all reads, 2 million/s offered | The same | 392,000 | 47% | 219 |
| | **Shed before hashing and prefetching, with one held reply for each run** | 643,000 | 98% | 23 |

The first setup probably left the primary too little of its core even for shedding, and was not repeated with the final design. Hashing and prefetching keys
had a quarter of the samples in the fourth row. In the last row, the late checkouts are those of the first second: 100 ms pass before shedding starts.

Serving 90% of the peak beside three times as many errors needs an error to cost 3% of an operation. A direct client's request must still be received and parsed.
The closed-loop peak also has four times the share of checkouts that the overload offers, so "served" compares different mixes.

Not built: shedding for pools with one request per connection, whose cost is the system calls and whose queue is in the client.

## Result

One shard at four times its closed-loop peak, single runs. None had an election, a failed operation or a violation.

| Setup | Overload | Peak/s | Served | Checkouts within 50 ms | p99 of the ramp; from 2 s after the overload, ms |
|---|---|---|---|---|---|
| Direct, all reads on the primary | 60 s | 617,000 | 83% | 99.8% | 3.0; 6.8 |
| Direct, 70% of reads on replicas, seven generators | 8 s | 1,075,000 | 240% | 98.3% | 4.7; 5.7 |
| The same with three generators, which were saturated | 8 s | 1,046,000 | 97% | 7.4% | 2.3; 30.7 |
| Two proxies that count half of the pipeline's delay | 15 s | 459,000 | 120% | 96.4% | 2.8; 4.3 |
| **Two proxies that count two thirds of it** | 15 s | 479,000 | 129% | 98.8% | 3.5; 11.8 |

The replicas have spare capacity at the closed-loop peak, which explains the 240%.

## Bursts on an idle cluster

Two connections that each sent 100 reads every 50 ms through a proxy got `OVERLOADED` for 66% of them, and none on a node. Little's law needs the nodes' capacity,
but idle nodes answer at the client's own rate, and each shed request lowered that further. Dividing by the busy time alone would still shed a burst that follows
single requests. So the estimate is capped by the highest latency of the last two samples, which under overload is above the threshold anyway.

## Details as of 0.4.0: the opening minute

`--opening-minute --rate N` sets the defaults below. Each option also works alone.

| Option | Effect |
|---|---|
| `--ramp 1` | The warm-up runs at 1% of the rate, which the first measured second reaches |
| `--hot-slots 0-2` | These three hash tags get 80% of the traffic. Each is an event, so a buyer with a seat in one has all seats there |
| `--seat-map-share 0.1` | These operations read one value of 7.5 KB, which one thread rewrites every 100 ms |
| `--overload-factor 4` | After 5 s, the rate is four times as high for 60 s. A quarter of the excess competes with `SET NX GET` for the 50,000 seats of each hot tag, and is denied once they are held. The rest reads |
| `--accept-shedding` | Connections send `CLIENT CAPA overload`. A shed read or claim of those seats is dropped, and any other shed write is repeated after 2 ms. Throughput and latency omit what is dropped |

Checkouts buy other seats, so they continue after those are held. Every reply about a seat must name the same holder, and no reader may see the
seat map's version decrease.
