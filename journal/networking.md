# Sockets, peer links and TLS

The figures come from a heavily loaded virtual machine (AMD EPYC, load average above 50 on 32 cores).

## System calls

`strace -fc` of a primary during 10,000 unpipelined SETs from 20 connections, which made 1,002 commits:

| Call | Count | |
|---|---|---|
| `recvfrom`, `sendto` | 12,035, 12,204 | One for each request, and one for each replica and commit |
| `pwritev`, `fdatasync` | 1,002 each | |
| `futex` | 1,944 | The log thread sleeps and is woken once for each commit |
| `epoll_pwait2` | 1,743 | |
| `write` to the eventfd | 184 | Only while the loop sleeps. The eventfd is edge-triggered and never read |
| `epoll_ctl` | 30 | Opening and closing connections |

An iteration takes at most 256 events, which share 512 KiB of input equally. Stopping at a byte budget
instead would starve the last connections, because epoll reports them in the same order again.

## Reading the clock

The loop first read the clocks once, after polling. A test that paused the process showed a wrong
answer: a request that arrived during the pause ran at the earlier time and returned an expired key.
The clocks are now also read after each peer message and after the batch's input.

## Healing after a partition

TCP doubles its retransmission timeout, so after a long partition a link can stay silent for as long
again. `TCP_USER_TIMEOUT` of 2 s ends such a link, and a connection attempt too, with no extra
messages. With the loopback interface of a private network namespace down for 1.5, 7 and 15 s, a shard
accepted a write 526, 458 and 177 ms after it came back, election included (one run each). The price is
that a peer which reads nothing for 2 s while its socket is full loses its queued messages.

## Closing a connection

`close` with unread input resets the connection. A blocking client that was still sending a 100 MB
value saw that reset instead of the protocol error. The server now shuts down its output and discards
input for up to 5 s.

## TLS

OpenSSL reads from a memory buffer that one `recv` fills, and every complete record is decrypted at
once. Letting it read the socket would hide buffered data from epoll. Its records go straight to the
socket, and a reply counts as sent only once the socket has its whole record. Without TLS the cost is a null check.

At 50,000 operations/s of the multiplexed on-sale on one shard, three alternating runs of 3 s gave
47,000 to 67,000 operations per CPU-second without TLS and 55,000 to 56,000 with it. The cost is below
the noise of that machine.

The pooled profile showed a problem: a handshake took 2.6 to 3.8 ms of CPU time, and an iteration ran
up to 256 of them. A static OpenSSL without assembly was the first suspect, wrongly. The machine's
OpenSSL configuration prefers P-384, for which OpenSSL 3.0 has only generic code. Any client can choose
that curve, so an iteration now advances one client's and one peer's handshake.
[tls-handshake.md](tls-handshake.md) describes how most clients are steered away from it.

| 500 simultaneous handshakes, three alternating runs | Slowest PING on an open connection |
|---|---|
| All ready handshakes in each iteration | 1,241 to 1,826 ms, beyond the election timeout |
| One in each iteration | 11 to 15 ms |

Handshakes still run on the event loop, so a reconnect storm adds milliseconds to every request while
it lasts. A handshake thread would remove that.
