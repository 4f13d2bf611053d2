# A library change in the backlog of a paused proxy undid a later one

**Found by** a developer (a model), as the open part of [the presence check](library-change-outlives-its-client.md). A client sent a change to the Unix socket
of a paused proxy, half-closed it, and loaded another version elsewhere. The first version then replaced the second. On TCP, that needed a pause of under two kernel ticks.

**Cause.** The change counted from its connect time, and the estimate of that could be too late. The kernel does not date a Unix connection. On TCP, an accept delay
of one tick counted as zero, so that a client that connects just after a reply would not seem to precede it.

**Fix.** The connect time is always a lower bound. On TCP it is the kernel's age plus one tick. On a Unix socket it is the last time at which `accept` found the backlog
empty, which the process tries every 10 ms. The reply to a change of libraries or settings waits for 20 ms, the error of that bound, as in a commit wait. That wait does not block
the node's other changes.

The wait also fixes a false refusal, which the new test found: a proxy's bound is early by the transit time of the node's reply, so a half-closed change that
directly followed an acknowledged one could get `UNKNOWN`.

**Cost.** 20 ms for each change of libraries or settings, also for each primary that a cluster client sends it to in turn. A proxy with `--unix-socket` calls `accept` 100 times
per second. A client that connects to that socket during a pause and half-closes gets `UNKNOWN` if its library has changed since the start of the pause. `SCRIPT LOAD` does not wait,
so a half-closed `SCRIPT FLUSH` within 20 ms after a new script can get `UNKNOWN`.

**Tests.** `test_change_that_waits_in_the_backlog_of_a_paused_proxy_does_not_undo_a_later_one` and
`test_change_of_a_half_closed_connection_replaces_one_that_was_just_acknowledged`.
