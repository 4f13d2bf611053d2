# Lua scripts on an unpatched interpreter

Valkey patches Lua for read-only tables, and lets a slow script block the node. We link Debian's
unpatched Lua 5.1, and a script must end well within the 450 ms election timeout.

## Admission

The commands of a script are unknown in advance. Admitting every `EVAL` as a write would keep
read-only scripts off replicas. So each call is admitted when it is made, by the function that admits
transactions (`admit_request` is 0.5% of the primary's profile). A refusal or a wait aborts the
script and undoes it. One exception: after its first write, a script does not wait for freed memory,
because `FLUSHALL` then `SET` could wait for its own commit for ever.

## An abort that cannot be caught

An ordinary error raised in a hook runs the `xpcall` handler with hooks disabled, so a handler that
loops would never end. Lua calls no handler for a memory error. So an abort makes the allocator
refuse, and then allocates. `pcall`, `xpcall` and coroutine switches raise it again. Finalizers also
run without hooks, but only `newproxy` creates one, and it is removed.

## The time limit

A timer signal would be simple, but the node reads no clock and takes no signals. A hook every N
instructions is not enough, since one instruction can scan megabytes. The interval therefore shrinks
with the script's largest allocation, from 1,024 instructions to 1. What remained needed its own fix:

| Unbounded inside one C call | Fix |
|---|---|
| Pattern backtracking, and its recursion | Our own matcher. It agrees with Valkey on 20,000 random patterns, errors included |
| Compiling a long `or` chain | The reader supplies 256 bytes at a time and reads the clock |
| `table.sort`, `table.insert` at a far index, `string.rep` of an empty string | Guards or replacements |
| `cjson.encode` of shared subtables, which uses malloc | Its size is bounded first |
| `cjson.decode`, which leaks if an allocation fails | An abort zeroes its input, so it fails by its own path |

With a 100 ms limit on a loaded machine, 34 of 35 unbounded scripts returned within 150 ms, most at
101 to 110 ms. A pipeline of 40 endless scripts took 4.5 s and caused no election.

Wrong guess: that the 32 MiB memory limit bounds one instruction well enough. The 35th script
compared a 30 MB string of null bytes with itself and took 453 ms, because Lua calls `strcoll` once
for each null byte. One object is now limited to a quarter of the memory limit.

## State

The sources live in C++, and the Lua state is disposable. It is closed after a limit is exceeded,
after a change to cjson's settings, and when it retains 8 MiB. That one rule also frees the
functions of evicted scripts. The first script, which creates the state, took 0.5 ms at the client
and added 84 KiB of RSS.

## Replies of calls

Arguments go to handlers as views of Lua strings. Handlers still write RESP, which one pass converts
to Lua values. A second kind of `ReplyWriter` would avoid that, but would add a branch to every
reply of the server. In the checkout profile the conversion is 0.5%, or 2.1% if all `memchr` time is
charged to it, so it stays. The profile is flat: string interning 4.0%, table lookups 3.8%, the
interpreter loop 3.4%, key lookups 3.2%, and clock readings 2.9%.

## What real clients showed

- valkey-cli 9.1 sends `SLOTSRANGE` with its terminating null byte, so atomic resharding failed with
  a syntax error, and exited with status 0.
- It also aborts if `CONFIG GET cluster-databases` is empty, after it has frozen a slot.
- redis-py's default transaction retries ran out when slots moved back and forth every 0.2 s.
- GLIDE's `periodicChecks` did not find a paused primary's successor in 20 s. A new client does.

## Cost when no script runs

Closed-loop on-sale on one shard, `replicated`, five alternating 5 s runs on an idle VM. Thousand
operations per server CPU-second: 533 (482-554) at 155ab99e, and 500 (481-540) at e739371f, which added
scripts. The ranges overlap, but the second was lower in all five pairs, by a median of 1.4%. That does
not repeat in [simultaneous runs](command-timing.md#simultaneous-runs) against a server linked without
Lua, and no sample of two on-sale profiles lies in scripting code.

## The cost of a script in build 2df0a55

Server CPU time in µs for one script that holds and buys two seats in 14 calls, on one shard with
two replicas, from 32 connections with 16 requests in flight on each. Cells are the median (range) of
three alternating runs of `python3 -m benchmarks.measure_scripts --cores 0 1 2`, with build 2df0a55 on an
idle 32-core virtual machine. Valkey and Redis do not wait for a replica here, and slotkv does.

| System | Primary, with fsync | Shard, with fsync | Primary, without | Shard, without |
|---|---|---|---|---|
| slotkv | 13.1 (12.1-18.8) | 20.6 (18.7-28.4) | 13.6 (13.4-16.1) | 19.9 (19.5-22.4) |
| Valkey 9.1 | 40.7 (35.2-42.7) | 83.0 (77.5-87.8) | 28.4 (26.2-29.1) | 56.9 (51.8-59.9) |
| Redis 8.8 | 30.6 (26.7-32.2) | 74.7 (58.9-75.8) | 23.3 (21.7-23.8) | 46.1 (43.0-51.6) |

A node creates its interpreter, about 30 KB, at its first script.
