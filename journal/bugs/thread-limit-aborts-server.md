# At its thread limit, a TLS server or proxy aborted

**Found by** an independent tester (a model), on 0.4.0. With `RLIMIT_NPROC` reached, the next connection ended the process with
`SIGABRT`.

**Cause.** Threads are started while nodes serve: for TLS handshakes, disk tasks, loading nodes and metrics. Nothing caught
`std::system_error`.

**Fix.** All of them go through `try_start_thread`. Handshakes and disk tasks use the threads that exist, a connection without any
is refused, a node's start is retried with its backoff, and reading ahead becomes synchronous.

**Cost.** At the thread limit, connections are refused or slower.

**Tests.** `ThreadLimitTest`.
