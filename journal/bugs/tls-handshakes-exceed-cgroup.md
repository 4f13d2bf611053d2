# Simultaneous TLS handshakes exceeded a cgroup's limit

**Found by** an independent tester (a model), as a gap in the fix for [idle connections](tls-connections-exceed-cgroup.md). 0.4.0 has it too.

**Symptom.** 3,000 clients, fewer than `maxclients`, connected at once and answered the ServerHello late. The kernel killed a full primary under 256 MiB.

**Cause.** A begun handshake takes about 40 KiB, and only the fixed limit of 16,384 handshakes applied.

**Fix.** Begun handshakes may take 5% of a server's or proxy's part of the cgroup's limit. The others wait without TLS state. While one waits, it replaces the
oldest that began over 2 s ago, so stalled clients do not block the others until their timeout. Nothing changes without a cgroup's limit.

The tester's script then peaked at 188 MiB, as it does with one connection at a time, and at 272 of 384 MiB with 4,500 clients.

**Cost.** In a burst above that limit, a client that takes over 2 s for its handshake must reconnect: 320 of the script's 3,000, and 976 of its 4,500, which all ran in one Python
process on a loaded machine. Clients that stall in such numbers delay the others by 2 s at a time.

**Tests.** `TlsAcceptorTest`. Only the tester's script has run the server under a cgroup.
