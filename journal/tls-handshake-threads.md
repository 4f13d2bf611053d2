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
Eight threads can occupy all eight cores, which the three event loops share; a lower priority for them has not been tried.
The storm's Python clients take the other 22 cores. Clients written in Go connected within 2.0 s, in one run.
