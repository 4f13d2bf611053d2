# The code compared with what it relies on

A model that had not written the code read it beside these sources, and ran it against the real servers.

| Area | Source read | Run against |
|---|---|---|
| Requests | Valkey 9.1.0: `parseInlineBuffer`, `parseMultibulk`, `sdsparsearg` | Valkey 9.1.0, with 2,337 distinct random inline and damaged array requests |
| RDB, DUMP | Redis 8.8: `rdb.h`, the save functions of `rdb.c` and `keymeta.c`, the DUMP footer. Valkey 9.1.0: `rdb.h`, type selection, slot import records, the DUMP footer | The import tests with Redis 7.0.12, 7.2.11, 7.4.7 and 8.8, and Valkey 8.1.13, 9.0.3 and 9.1. Redis 6.2.6: every encoding, by file and both kinds of PSYNC |
| PSYNC | `syncCommand` and the command rewrites of both, and `replconfCommand` of Redis 8.8 | The `--follow` tests with the same versions from 7.0 on |
| Files | fsync(2), open(2), posix_fallocate(3), signal(7) | |
| Sockets | accept(2), tcp(7), socket(7), epoll(7) | |
| TLS | OpenSSL 3.0's pages for `SSL_get_error`, `SSL_write`, `SSL_shutdown`, `SSL_key_update`, tickets and verification | `openssl s_client`, Python |
| Lua | The titles of Valkey's and Redis's patches to Lua 5.1.5, Debian's changelog, `lua_cmsgpack.c`, `lua_struct.c` | Valkey 9.1.0, with 183 scripts, mostly from its `scripting.tcl` |

The committed tests use only Redis 7.0, Redis 8.8 and Valkey 9.1. Redis 6.0 and 8.0 to 8.6, and Valkey
7.2 and 8.0, were not run. No module was loaded, so the layout of module data was only read.

## Mismatches, all fixed

| Found | Effect | Test |
|---|---|---|
| A source propagates `HSET` on a hash with field TTLs as plain `HSET`. With `--follow --skip-unsupported`, it was replayed on the omitted key | **A hash with only the new field was published**, with exit status 0 | `test_writes_to_a_skipped_key_create_no_partial_value` |
| Redis keeps RDB type 25 after a hash's last field TTL is gone | The import refused or skipped an ordinary hash | `test_hash_whose_field_ttls_were_removed_arrives` |
| `SSL_write` before the handshake reports `WANT_READ`, but the client transport waited for `EPOLLOUT` | One silent connection beyond `maxclients` made the loop spin: 295,000 iterations in a second | `test_refusal_waits_for_the_handshake_without_polling` |
| After `WANT_WRITE`, OpenSSL allows no I/O except repeating the write. We read meanwhile. Output now goes through a BIO that never blocks | A TLS 1.3 key update on a full socket closed the connection | `ReceivesWhileAKeyUpdateWaitsForAFullSocket` |
| Valkey hashes every byte of a Lua string. Lua 5.1 hashes a sample, and finding an existing string allocates nothing, so the limiter read no clock | `LRANGE` of 120,000 similar items in a script took 2,650 ms with a limit of 100 ms. Now 116 to 123 ms | Measured only, since only the time differs |
| RESP3 spells NaN `nan` | `{double = 0/0}` gave `-nan` | `test_scripts_match_valkey` |
| A vertical tab or form feed does not end an inline argument | The argument was split | `KeepsVerticalTabAndFormFeedInsideInlineArguments` |
| Syncing a directory does not sync its name | A data directory that another program had just created was not durable by the manual's rules. No loss was observed | `FirstUseSyncsTheAncestorsOfAnExistingDirectory` |
| Linux reuses a port only if both sockets have `SO_REUSEADDR` | An outgoing connection could block a node whose port is in the ephemeral range | `OutgoingConnectionLetsAListenerBindItsLocalPort`, which checks the option |

## Differences that remain

- The sampled string hash itself. Creating 10,000 strings of 200 bytes that differ in one counter took
  287 ms, against Valkey's 20 ms; at 64 bytes, 29 against 14. `cjson.decode` of 7 MB of such strings
  ended after 167 to 363 ms with a limit of 100. A fix needs a patched Lua.
- Valkey 9.1.0 drops the byte 0xFF from inline arguments, and takes an escaped quote at the end of a
  line as the closing one. Both look unintended, and slotkv does neither.
- Redis 8.8 restores a payload whose checksum is zero. Valkey and slotkv refuse it.
- RDB type 29 exists only in a Redis 8.8 built with `ENABLE_GCRA`, and is reported as unknown. Valkey 9.2
  and Redis's development branch write RDB versions 81 and 17, which are refused by number.
- The tools' reply parser lacks RESP3 attributes and streamed strings.
- `TCP_USER_TIMEOUT` overrides the keepalive count, so an idle peer link can close before its third
  probe. The next message dials again.
- Only one address of a host name is tried.

## Confirmed

- Every RDB type and opcode that Redis 8.8 and Valkey 9.1 write is decoded or skipped.
- A source uses a second channel for the snapshot only if the replica announces that capability, and
  the CLI does not. `REPLCONF ACK 0` starts the stream after a diskless snapshot and never satisfies `WAIT`.
- Relative deadlines arrive as `PXAT` or `PEXPIREAT`. Redis 8.8 propagates `HINCRBYFLOAT` as `HSETEX`,
  whose key is fetched during the pause.
- No write relies on a sync after a failed one. Each creation or rename is followed by a directory sync
  before anything refers to the file. Short writes continue, and disk I/O cannot return `EINTR`.
- `accept` pauses on `EMFILE`. Every send has `MSG_NOSIGNAL`. A half-closed client gets its replies.
- The OpenSSL error queue is cleared before each read and write, and `SSL_shutdown` never follows a
  fatal error.
- Lua is linked in its C++ build, so errors run destructors. Guards cover `bit.tohex`, `unpack` and the
  unprotected chunk name, for which the peers patch Lua. The overflows in cjson and the lexer need
  strings beyond the 64 MiB that the largest `max-script-memory` allows.
- `systemd-analyze verify` accepts the unit. It has still not run under a live systemd.
