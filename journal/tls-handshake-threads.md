# TLS handshakes on threads

## Problem

The event loop advanced one handshake per iteration, and left the other sockets readable. Of 12,000 clients that reconnected to one
primary with a timeout of 2 s, 47 had connected after 27 s. A handshake's later steps waited behind new ones until its client gave up,
so nearly all public-key work was wasted. On a loop with many nodes it would delay all of them.

## Options

| Option | Result |
|---|---|
| A queue and a time budget on the loop | 12,000 RSA handshakes need over 10 s of one core (calculated), so 5 s is out of reach |
| Threads, with the connection known to the node from the accept | Beyond `max-unauthenticated-clients`, the node refuses clients only after their whole handshake |
| **Threads, and the node learns of a connection after its handshake** | Chosen. The handshake has its own limits of time and count |

A thread finishes started handshakes first, and then starts the newest. In arrival order, an overloaded thread would always work for
the client that is about to time out. It also skips clients that have hung up.

## Result

`python3 -m benchmarks.tls_storm`, three runs on an idle 32-vCPU VM with eight cores for the shard: all 12,012 clients connected
within 3.7, 4.1 and 5.3 s, against a target of 5 s. The checkout p99 of established clients was 13, 148 and 122 ms, against a target of 50.
Eight threads can occupy all eight cores, which the three event loops share.
The storm's Python clients take the other 22 cores. Clients written in Go connected within 2.0 s, in one run.

## A lower priority: no demonstrated gain

The Python clients take 2 ms for each handshake, four fifths of it in libcrypto. On seven cores, 6 of 6,006 connected, and dropping
asyncio's TLS streams did not help. The benchmark's clients are now written in Go, so its figures are not comparable with those above.

`experiments/tls-handshake-priority.patch` gives the threads a nice value of 10 and a time slice of 3 ms, and adopts 64 connections in an iteration.
Three alternating runs of 12,000 clients, on reserved cores of a loaded VM:

| Cores of the shard | Build | Connected | Checkout p99, ms |
|---|---|---|---|
| 6 | Unchanged | All, in 4.0, 3.5 and 3.7 s | 10.5, 8.7, 10.8 |
| 6 | Patch | All, in 3.5, 3.6 and 4.7 s | 15.1, 12.4, 10.9 |
| 3 | Unchanged | 5,671; 6,785; 6,103 | 12.0, 13.2, 11.6 |
| 3 | Patch | 5,468; 6,943; 8,756 | 8.8, 9.6, 14.6 |

The p99 of 122 ms did not recur even when the threads had too few cores, so the patch is not applied. Its cause is unknown. Those runs had their
log on a disk and these on tmpfs.
