# The command table and the request parser

## Problem

Routing, replica checks, transaction validation, `COMMAND` and the manual all need to know which
arguments are keys and whether a command writes. If two of them disagree, a replica can run a write.
Parsing and the lookup also run for every request.

## Design

- One row per command. The handler's type, not a flag, says whether it writes: only a `WriteHandler`
  receives a `KeyWriter`, so a write that is declared as a read does not compile.
- Rows live in the file of their handlers. Containers and their `HELP` are derived from names such
  as `cluster|slots`, because several families contribute to `CLUSTER`.
- A request with an invalid `numkeys` resolves with no keys, and its handler refuses it. The first
  plan was to refuse it in the lookup, but Valkey's error text differs between commands.
- The parser keeps no arguments of an incomplete request, only how far it has checked. It makes a
  second pass when the request is complete, so the input buffer can move and time stays linear.

## Measurements

8,192 requests of 50 bytes on average, in random order (GET, EXISTS, HGETALL, SET NX EX, HSET,
INCRBY), in cache, on one pinned core of an AMD EPYC virtual machine that was busy with builds.
GCC 12, `-O2`, a throwaway loop around each function. Nanoseconds per request, range of 12 runs.

| Step | Option | Time |
|---|---|---|
| Parse | Search for CRLF, then `from_chars`, without any validation | 51-52 |
| | **One branch per digit count of a length**, validated | 23-26 |
| Find the row | Lower-case copy, binary search | 56-58 |
| | Lower-case copy, `boost::unordered_flat_map` | 24-25 |
| | **Name packed into one word, with a case mask per row** | 6-7 |
| Write a short bulk string | Format into a string, then append | 103-106 |
| | **Encode in the output buffer** | 8-9 |

All of `resolve_command` takes 45-47 ns. The name is the small part: the slot of the key (hash tag
search and CRC16) takes 17-18 ns by itself, and is the next thing to improve.

The case mask is per row because setting bit 5 of every byte would also equate `-` with a carriage
return.

## Comparison with Valkey

The handlers were written after reading the order of Valkey 9.1's checks. The first differential
runs found these differences, and slotkv keeps its own behaviour in each:

- Valkey truncates an `LSET` index to 32 bits, so `LSET key 9223372036854775807 x` succeeds.
- Valkey's `ZSCAN` prints the scores of a large sorted set in another notation than of a small one.
- Redis accepts `SET ... IFDNE a IFDNE b` and `SET ... IFDNE a NX`. Valkey allows one condition.

The unit test of the 64 MiB string limit found a crash: undoing `SETRANGE` on a new key requested a
block of zero bytes from the slab allocator. It passed under ASan and failed only in the release
build, so both builds have to run the unit tests.
