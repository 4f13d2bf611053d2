# Performance survey

[performance.md](../docs/reference/performance.md) measures the on-sale. This page times everything else beside
Valkey 9.1 and Redis 8.8. Most pipelined small writes and transactions cost slotkv about half the
CPU time of the better peer, and most reads of a whole large collection are faster too. Large
values, unpipelined requests and copies of a large collection cost more: see [Gaps](#gaps).

```sh
make survey                                             # All cases, at 1 and 10 million keys.
make survey SURVEY_FLAGS='--groups values --million-keys 1'
```

It needs micromamba and a hard descriptor limit of 20,000. It runs one shard on every four cores.
The default 24 runs take eight minutes on 32 cores.
`build/benchmark/survey-summary.md` receives the tables of this page, and `survey-1m.md` and
`survey-10m.md` every system's figures. `--variant old=DIRECTORY` adds another build of slotkv.

## Method

- One shard of three nodes on loopback, each pinned to one core. `valkey-benchmark` runs on another,
  in closed loop. It fails at an error reply but does not check values.
- Unless the case says otherwise, 16 connections send pipelines of 64 commands with 16-byte values
  and uniformly drawn keys. Larger values use pipelines of 16 (1 KB), 8 (4 KB), 4 (16 KB) or 1, and
  the CPU time of their writes includes a checkpoint that is still running at the end.
- The peers write nothing to disk, and get one `WAIT 1` after each pipeline of writes. In the
  `valkey-benchmark` rows and the rows in ms they get none, so they answer before a replica has the
  write. slotkv always waits for one. The peers' transactions stay in one slot; slotkv's do not.
- "CPU µs" is the user and kernel time of all three nodes for one command or transaction, and "µs" is
  elapsed time. "ms" is the time to the first byte of one reply. Restarts are polled every 5 ms.
- A restarted peer loads a snapshot that it has just saved. slotkv replays its checkpoint and log.
- 50 keys match `rare:*`. A row in ms is the first use of its pattern, unless it says "again".
- `hash`, `set`, `zset` and `list` have a million elements, and `half` has 500,000.

Lower is better. "Ratio" is the peer's figure over that of `slotkv-replicated`, and "Rate ratio" the same
for elapsed time: above 1, slotkv is ahead. `slotkv-fsync` is the default durability. V is Valkey and R
is Redis.

Cells are the median (range) of three runs of build 2df0a55 on an otherwise idle 32-vCPU AMD EPYC VM.
Eight shards ran at once on separate cores. They shared one disk, which penalizes slotkv's large writes.

Cells are the median (range) of three runs on an otherwise idle 32-vCPU AMD EPYC VM. Eight shards ran at
once on separate cores. They shared one disk, which penalizes slotkv's large writes.

## One million keys

| Case | Unit | slotkv-fsync | slotkv-replicated | Better peer | Ratio | Rate ratio |
| --- | --- | --- | --- | --- | --- | --- |
| SET of a new key | µs | 1.6 (1.5-2.8) | 1.3 (1.1-1.4) | 2.3 (1.6-2.7) R | 1.8 |  |
| 15,000 idle connections | CPU ms/s | 6.1 (5.8-8.5) | 6.6 (6.2-6.6) | 19 (16-19) V | 2.9 |  |
| 15,000 idle connections | RSS bytes each | 1,604 (1,603-1,630) | 1,589 (1,589-1,590) | 3,332 (3,282-3,503) V | 2.1 |  |
| GET on 15,000 connections | CPU µs | 32 (29-33) | 32 (30-34) | 34 (31-37) V | 1.1 | 1.1 |
| Connect, GET, close | CPU µs | 82 (75-91) | 72 (70-83) | 76 (69-76) R | 1.1 | 1.1 |
| Primary: `KEYS rare:*` | ms | 27 (27-30) | 31 (29-32) | 67 (51-69) V | 2.2 |  |
| Primary: `KEYS *rare*` | ms | 47 (46-49) | 49 (47-53) | 133 (127-151) V | 2.7 |  |
| Primary: `SCAN 0 COUNT 100000` | ms | 11 (11-12) | 10 (9.7-13) | 38 (35-40) V | 3.7 |  |
| Primary: `RANDOMKEY MATCH absent*` | ms | 29 (26-30) | 29 (23-31) |  |  |  |
| Primary: `KEYS rare:*` again | ms | 0.43 (0.35-0.63) | 0.33 (0.29-0.4) | 54 (50-62) V | 167 |  |
| Primary: `DBSIZE` | CPU µs | 0.69 (0.54-0.94) | 0.63 (0.49-0.66) | 0.44 (0.44-0.46) R | 0.71 | 0.91 |
| Primary: `RANDOMKEY` | CPU µs | 1.4 (1.2-1.4) | 1.3 (1.3-1.3) | 2 (2-2.1) R | 1.6 | 1.8 |
| Primary: `SCAN 0 COUNT 100` | CPU µs | 7 (5.3-7.4) | 5.6 (4.8-5.6) | 9.7 (9.2-18) V | 1.7 | 2.2 |
| Primary: `RANDOMKEY MATCH *00` | CPU µs | 32 (28-35) | 39 (29-42) |  |  |  |
| Primary: `RANDOMKEY MATCH rare:*` | CPU µs | 0.67 (0.64-0.82) | 0.78 (0.75-0.81) |  |  |  |
| Replica: `KEYS rare:*` | ms | 28 (27-33) | 32 (31-35) | 60 (48-68) V | 1.9 |  |
| Replica: `KEYS *rare*` | ms | 49 (47-54) | 54 (51-57) | 181 (131-184) V | 3.4 |  |
| Replica: `SCAN 0 COUNT 100000` | ms | 14 (14-18) | 20 (14-20) | 45 (33-48) V | 2.3 |  |
| Replica: `RANDOMKEY MATCH absent*` | ms | 27 (27-34) | 32 (29-33) |  |  |  |
| Replica: `KEYS rare:*` again | ms | 0.74 (0.3-1.5) | 2.1 (0.49-2.8) | 47 (46-66) V | 22 |  |
| Replica: `DBSIZE` | CPU µs | 0.66 (0.5-0.71) | 0.59 (0.58-0.71) | 0.62 (0.49-0.85) V | 1 | 1.3 |
| Replica: `RANDOMKEY` | CPU µs | 1.3 (1.3-1.5) | 1.2 (1.2-1.5) | 2.2 (1.9-2.6) R | 1.8 | 2 |
| Replica: `SCAN 0 COUNT 100` | CPU µs | 5.4 (5.4-6) | 5.7 (5.2-7) | 13 (12-15) R | 2.3 | 1.7 |
| Replica: `RANDOMKEY MATCH *00` | CPU µs | 28 (28-31) | 28 (26-35) |  |  |  |
| Replica: `RANDOMKEY MATCH rare:*` | CPU µs | 0.69 (0.64-0.77) | 0.81 (0.62-0.83) |  |  |  |
| Restart: first reply | ms | 109 (107-109) | 109 (105-109) | 21 (19-29) R | 0.19 |  |
| Restart: serves all keys | ms | 491 (392-640) | 457 (382-614) | 492 (471-521) R | 1.1 |  |
| Restart with an empty disk: first reply | ms | 18 (17-19) | 14 (14-24) | 17 (17-20) R | 1.2 |  |
| Restart with an empty disk: serves all keys | ms | 529 (366-584) | 491 (416-492) | 1,288 (1,060-1,341) R | 2.6 |  |
| Catch-up after a million missed writes | ms | 233 (222-251) | 240 (209-242) | 1,146 (1,067-1,232) R | 4.8 |  |
| Replica: 100 reads with no barrier, pipeline of 100 | µs | 160 (150-160) | 163 (158-186) | 242 (220-308) V | 1.5 |  |
| Replica: 100 reads with no barrier, pipeline of 10000 | µs | 34 (29-37) | 33 (32-36) | 103 (90-135) V | 3.2 |  |
| Replica: 100 reads with a DBSIZE, pipeline of 100 | µs | 296 (258-319) | 335 (287-341) | 266 (259-320) V | 0.79 |  |
| Replica: 100 reads with a DBSIZE, pipeline of 10000 | µs | 38 (29-38) | 39 (39-40) | 110 (106-129) V | 2.8 |  |
| Replica: 100 reads with a SCAN, pipeline of 100 | µs | 294 (268-347) | 327 (284-356) | 257 (228-277) R | 0.79 |  |
| Replica: 100 reads with a SCAN, pipeline of 10000 | µs | 40 (32-49) | 40 (35-45) | 96 (94-100) R | 2.4 |  |
| Replica: 100 reads with a RANDOMKEY, pipeline of 100 | µs | 320 (269-325) | 347 (303-382) | 246 (222-248) R | 0.71 |  |
| Replica: 100 reads with a RANDOMKEY, pipeline of 10000 | µs | 36 (32-42) | 39 (39-48) | 98 (84-99) R | 2.5 |  |
| Replica: 100 reads with a just-expired key, pipeline of 100 | µs | 279 (193-293) | 200 (169-211) | 228 (211-242) R | 1.1 |  |
| Replica: 100 reads with a just-expired key, pipeline of 10000 | µs | 42 (38-57) | 39 (35-42) | 91 (86-101) R | 2.4 |  |
| Replica: 100 reads with a DBSIZE while keys expire, pipeline of 100 | µs | 501 (416-555) | 346 (294-359) | 263 (262-322) V | 0.76 |  |
| Replica: 100 reads with a DBSIZE while keys expire, pipeline of 10000 | µs | 54 (43-56) | 39 (37-45) | 111 (110-150) V | 2.9 |  |
| Replica: 100 reads with a SCAN while keys expire, pipeline of 100 | µs | 321 (297-376) | 301 (280-321) | 224 (215-267) R | 0.74 |  |
| Replica: 100 reads with a SCAN while keys expire, pipeline of 10000 | µs | 40 (37-47) | 34 (34-37) | 109 (84-121) R | 3.2 |  |
| Replica: 100 reads with a RANDOMKEY while keys expire, pipeline of 100 | µs | 327 (298-353) | 281 (258-288) | 230 (215-263) R | 0.82 |  |
| Replica: 100 reads with a RANDOMKEY while keys expire, pipeline of 10000 | µs | 44 (38-47) | 38 (34-40) | 93 (90-99) R | 2.5 |  |
| valkey-benchmark -t set | CPU µs | 34 (34-46) | 23 (20-25) | 23 (20-23) R | 0.99 | 0.98 |
| valkey-benchmark -t get | CPU µs | 21 (20-26) | 22 (19-24) | 11 (11-12) R | 0.49 | 0.88 |
| valkey-benchmark -t incr | CPU µs | 33 (32-39) | 26 (23-28) | 22 (19-22) R | 0.84 | 0.84 |
| valkey-benchmark -t lpush | CPU µs | 35 (33-37) | 27 (21-30) | 21 (19-21) R | 0.78 | 0.81 |
| valkey-benchmark -t rpop | CPU µs | 35 (31-38) | 24 (21-24) | 19 (17-21) R | 0.8 | 0.82 |
| valkey-benchmark -t sadd | CPU µs | 20 (19-21) | 21 (19-21) | 11 (9.8-14) R | 0.51 | 0.89 |
| valkey-benchmark -t hset | CPU µs | 35 (33-35) | 23 (23-23) | 19 (19-21) R | 0.82 | 0.8 |
| valkey-benchmark -t zadd | CPU µs | 19 (17-22) | 23 (19-31) | 12 (10-13) R | 0.53 | 0.87 |
| valkey-benchmark -t set -P 16 | CPU µs | 2.9 (2.8-3.3) | 2 (2-2.2) | 4.1 (3.9-4.3) R | 2.1 | 1.5 |
| valkey-benchmark -t get -P 16 | CPU µs | 1.3 (1.2-1.4) | 1.8 (1.5-2.1) | 1.1 (0.98-1.3) R | 0.6 | 0.81 |
| SET | CPU µs | 3.1 (2.6-3.2) | 2.3 (1.8-2.5) | 6.4 (5.8-6.5) R | 2.7 | 2 |
| EXPIRE | CPU µs | 2.4 (2.3-2.9) | 2.2 (1.8-2.4) | 4 (3.7-4.1) R | 1.8 | 1.4 |
| TTL | CPU µs | 0.79 (0.56-0.83) | 0.7 (0.68-0.85) | 0.93 (0.83-1) R | 1.3 | 1.7 |
| DEL | CPU µs | 1.1 (0.97-1.2) | 0.85 (0.83-0.93) | 1.5 (1.3-1.6) R | 1.8 | 1.8 |
| INCR | CPU µs | 2.4 (2.2-2.8) | 1.8 (1.8-1.9) | 3.4 (3.2-3.9) R | 1.9 | 1.7 |
| APPEND | CPU µs | 2.7 (2.3-2.8) | 2.1 (1.9-2.2) | 4.1 (3.9-5.1) R | 2 | 2 |
| MSET | CPU µs | 4.6 (3.6-4.7) | 3.3 (3.3-3.6) | 7.7 (7.5-9) R | 2.3 | 2.2 |
| MGET | CPU µs | 1.1 (1-1.2) | 1.3 (1.3-1.4) | 1.5 (1.3-1.6) R | 1.2 | 1.5 |
| HSET | CPU µs | 3.1 (2.9-3.5) | 2.8 (2.4-3.3) | 5.6 (5.6-6) R | 2 | 1.6 |
| HINCRBY | CPU µs | 3.5 (3.5-3.8) | 3.2 (2.7-3.5) | 6 (5.1-7.5) R | 1.9 | 1.4 |
| HGET | CPU µs | 0.97 (0.86-1) | 0.95 (0.88-1) | 1.3 (1.2-1.5) R | 1.4 | 1.7 |
| HGETALL | CPU µs | 2 (1.9-2.4) | 2 (1.8-2.2) | 3.7 (3.1-4.1) R | 1.8 | 0.98 |
| SADD | CPU µs | 3.1 (3-3.5) | 2.6 (2.4-3.2) | 5.1 (4.5-5.4) R | 2 | 1.8 |
| SISMEMBER | CPU µs | 0.84 (0.82-0.92) | 0.89 (0.79-1.1) | 1.3 (1.2-1.7) R | 1.5 | 1.9 |
| SMEMBERS | CPU µs | 1.4 (1.4-1.6) | 1.7 (1.5-1.7) | 2.1 (1.9-2.1) R | 1.2 | 0.75 |
| SPOP | CPU µs | 3.1 (2.9-3.4) | 2.4 (1.9-2.5) | 4.6 (4.5-4.8) R | 1.9 | 1.8 |
| ZADD | CPU µs | 4.1 (3.5-4.2) | 2.7 (2.6-2.8) | 6.1 (6-8.7) R | 2.3 | 2.3 |
| ZINCRBY | CPU µs | 3.3 (3.2-3.5) | 2.6 (2.3-3) | 6.8 (5.7-8.3) R | 2.6 | 1.9 |
| ZRANGE | CPU µs | 1.6 (1.5-1.9) | 1.7 (1.6-1.8) | 2.4 (2.1-2.5) R | 1.4 | 0.77 |
| ZPOPMIN | CPU µs | 3.2 (3-3.2) | 2.4 (2.3-2.7) | 4.9 (4.5-6.6) R | 2 | 1.3 |
| RPUSH | CPU µs | 3 (2.9-3.2) | 2.2 (2.2-2.6) | 5.1 (4.2-5.7) R | 2.3 | 2.2 |
| LRANGE | CPU µs | 1.4 (1.3-1.7) | 1.6 (1.5-1.6) | 1.6 (1.4-1.7) R | 0.97 | 0.92 |
| LPOP | CPU µs | 2.7 (2.4-2.8) | 2.1 (1.9-2.2) | 4.5 (3.3-4.6) R | 2.1 | 1.9 |
| EVAL | CPU µs | 4.3 (4.1-4.7) | 2.6 (2.6-3.5) | 6.7 (5.6-8.2) R | 2.5 | 2.4 |
| PING | CPU µs | 0.37 (0.28-0.47) | 0.33 (0.31-0.36) | 0.42 (0.42-0.45) R | 1.3 | 1.1 |
| MULTI with 2 SETs | CPU µs | 5.8 (5.4-6) | 4.3 (3.8-4.6) | 12 (11-15) R | 2.7 | 1.9 |
| MULTI with 10 SETs | CPU µs | 28 (28-29) | 18 (18-22) | 38 (37-43) R | 2.1 | 1.7 |
| MULTI with 100 SETs | CPU µs | 246 (221-249) | 179 (149-183) | 346 (305-486) R | 1.9 | 1.6 |
| MULTI with 1000 SETs | CPU µs | 1,821 (1,669-1,920) | 1,516 (1,466-1,839) | 3,489 (2,999-5,362) R | 2.3 | 1.7 |
| WATCH, MULTI with 2 SETs | CPU µs | 9.3 (9.1-9.4) | 6 (5.6-6.5) | 13 (12-17) R | 2.2 | 1.8 |
| Replica: MULTI with 10 GETs | CPU µs | 6.6 (5.5-6.9) | 5.9 (5.5-6.2) | 10 (10-16) R | 1.8 | 1.7 |
| SET 16 B | CPU µs | 2.4 (2.2-2.7) | 1.8 (1.7-1.8) | 4.9 (4.1-5.3) R | 2.8 | 2.3 |
| GET 16 B | CPU µs | 0.82 (0.72-0.9) | 0.78 (0.73-0.9) | 1 (0.93-1.1) R | 1.3 | 1.6 |
| SET 1 KB | CPU µs | 13 (12-14) | 10 (9.8-11) | 11 (9.8-12) R | 1.1 | 1.1 |
| GET 1 KB | CPU µs | 2.7 (2.7-2.7) | 2.6 (2.3-2.8) | 2 (1.8-2.2) V | 0.77 | 1 |
| SET 4 KB | CPU µs | 32 (27-35) | 24 (23-26) | 24 (22-27) V | 1 | 1.1 |
| GET 4 KB | CPU µs | 5.5 (3.9-6.6) | 5.6 (4.2-6.1) | 4.2 (3.6-4.3) R | 0.76 | 0.99 |
| SET 16 KB | CPU µs | 108 (105-118) | 102 (96-102) | 75 (64-82) V | 0.74 | 0.82 |
| GET 16 KB | CPU µs | 11 (9.8-11) | 14 (13-14) | 9 (7-10) V | 0.66 | 0.83 |
| SET 128 KB | CPU µs | 687 (670-710) | 703 (682-729) | 313 (291-336) R | 0.44 | 0.59 |
| GET 128 KB | CPU µs | 85 (72-101) | 107 (100-124) | 63 (59-64) R | 0.59 | 0.68 |
| SET 1024 KB | CPU µs | 5,460 (5,355-5,494) | 5,285 (5,113-5,710) | 2,335 (2,043-2,590) V | 0.44 | 0.69 |
| GET 1024 KB | CPU µs | 513 (357-530) | 487 (454-495) | 308 (280-346) V | 0.63 | 1 |
| HSET in a million elements | CPU µs | 3 (2.9-3.1) | 2.4 (2.1-2.5) | 4.9 (4.7-6.4) R | 2 | 1.3 |
| HGET in a million elements | CPU µs | 1 (0.96-1.1) | 1.1 (1-1.2) | 1.3 (1.1-2) V | 1.2 | 1.4 |
| SISMEMBER in a million elements | CPU µs | 0.98 (0.95-0.98) | 1.1 (1.1-1.2) | 1.2 (1.2-1.6) R | 1 | 1.3 |
| SRANDMEMBER in a million elements | CPU µs | 2 (1.8-2.2) | 2.8 (2.4-2.9) | 1.6 (1.4-1.7) R | 0.59 | 0.62 |
| ZADD in a million elements | CPU µs | 11 (11-11) | 10 (9.3-11) | 13 (12-17) V | 1.3 | 1.9 |
| ZRANK in a million elements | CPU µs | 1.9 (1.8-2.4) | 2.1 (1.9-2.4) | 2.4 (1.9-2.7) V | 1.2 | 1.3 |
| ZRANGEBYSCORE in a million elements | CPU µs | 2.7 (2.2-2.7) | 2.7 (2.5-3.2) | 3.8 (3.2-3.9) R | 1.4 | 1.2 |
| LINDEX in a million elements | CPU µs | 0.77 (0.75-0.8) | 0.79 (0.76-0.87) | 4.6 (4.5-5.1) V | 5.8 | 7.6 |
| LMOVE in a million elements | CPU µs | 3.6 (3.3-4.1) | 3.4 (2.6-3.9) | 4.6 (4.1-4.9) R | 1.3 | 1.1 |
| HGETALL hash | ms | 147 (143-167) | 149 (146-155) | 181 (162-223) R | 1.2 |  |
| SMEMBERS set | ms | 52 (44-70) | 46 (42-61) | 120 (109-138) V | 2.6 |  |
| LRANGE list 0 -1 | ms | 17 (16-20) | 19 (18-26) | 67 (60-68) R | 3.6 |  |
| ZRANGE zset 0 -1 WITHSCORES | ms | 43 (40-45) | 65 (58-68) | 135 (108-142) R | 2.1 |  |
| SRANDMEMBER set 500000 | ms | 66 (56-74) | 81 (70-91) | 770 (593-788) R | 9.5 |  |
| SINTERCARD 2 set half LIMIT 10 | ms | 0.29 (0.27-0.44) | 0.34 (0.28-0.41) | 0.14 (0.095-0.22) R | 0.42 |  |
| SINTERCARD 2 set half | ms | 60 (59-82) | 78 (56-81) | 108 (106-161) V | 1.4 |  |
| SDIFF set half | ms | 123 (121-131) | 128 (120-158) | 324 (321-379) V | 2.5 |  |
| SUNION set half | ms | 130 (113-142) | 111 (108-143) | 315 (311-340) V | 2.9 |  |
| ZUNION 2 zset half | ms | 371 (356-416) | 376 (371-389) | 2,075 (1,961-2,173) V | 5.5 |  |
| SINTERSTORE result set half | ms | 194 (156-200) | 193 (189-217) | 233 (215-238) V | 1.2 |  |
| SUNIONSTORE result set half | ms | 376 (320-513) | 364 (358-381) | 271 (247-341) V | 0.74 |  |
| ZINTERSTORE result 2 zset half | ms | 269 (252-273) | 256 (248-288) | 1,034 (1,007-1,289) V | 4 |  |
| ZUNIONSTORE result 2 zset half | ms | 795 (718-887) | 764 (730-807) | 2,010 (1,901-2,053) V | 2.6 |  |
| ZRANGESTORE result zset 0 -1 | ms | 389 (362-397) | 326 (323-403) | 513 (464-569) V | 1.6 |  |
| COPY hash result | ms | 465 (357-485) | 392 (342-407) | 204 (173-263) V | 0.52 |  |
| COPY zset result | ms | 315 (272-349) | 277 (275-339) | 401 (325-483) V | 1.4 |  |
| COPY list result | ms | 131 (126-145) | 134 (105-141) | 4.3 (4-5.4) V | 0.032 |  |
| LPOS list absent | ms | 7.6 (7.2-8) | 7.6 (7.4-14) | 17 (17-27) R | 2.2 |  |
| LREM list 0 absent | ms | 10 (7.5-12) | 7.5 (7.4-13) | 16 (16-29) R | 2.1 |  |
| LTRIM list 0 499999 | ms | 1.6 (1.5-2) | 1.2 (1.1-1.6) | 0.38 (0.38-0.43) V | 0.33 |  |
| ZREMRANGEBYRANK zset 0 499999 | ms | 152 (136-160) | 153 (143-220) | 118 (106-132) V | 0.77 |  |
| SPOP set 500000 | ms | 217 (183-255) | 205 (199-256) | 562 (507-634) R | 2.7 |  |
| DEL hash | ms | 1.2 (0.86-1.6) | 1 (0.48-2.1) | 0.2 (0.14-0.2) V | 0.19 |  |
| Replica: `SCAN 0 COUNT 100`, 90% just expired | ms | 1.5 (1-2) | 2 (0.82-5.7) | 0.25 (0.16-0.29) R | 0.12 |  |
| Primary: `SCAN 0 COUNT 100`, 90% just expired | ms | 0.28 (0.18-0.69) | 0.56 (0.37-1.1) | 0.46 (0.37-0.49) V | 0.82 |  |
| Replica: `RANDOMKEY`, 90% just expired | ms | 0.23 (0.17-0.7) | 0.82 (0.29-4.9) | 0.14 (0.095-8.2) R | 0.18 |  |
| Primary: `RANDOMKEY`, 90% just expired | ms | 0.24 (0.17-1.6) | 1 (0.27-1.8) | 0.19 (0.15-0.2) V | 0.19 |  |
| Replica: `RANDOMKEY MATCH *00`, 90% just expired | ms | 1.3 (1.1-1.4) | 1.2 (0.9-1.3) |  |  |  |
| Primary: `RANDOMKEY MATCH *00`, 90% just expired | ms | 1.1 (0.85-3.5) | 1 (0.88-2.7) |  |  |  |
| Replica: `DBSIZE`, 90% just expired | ms | 0.83 (0.72-3.9) | 1.3 (1.2-5.1) | 0.1 (0.098-0.11) V | 0.076 |  |
| Primary: `DBSIZE`, 90% just expired | ms | 0.23 (0.22-1.1) | 0.9 (0.62-1.2) | 0.12 (0.084-1.5) R | 0.14 |  |

## Ten million keys

| Case | Unit | slotkv-fsync | slotkv-replicated | Better peer | Ratio | Rate ratio |
| --- | --- | --- | --- | --- | --- | --- |
| SET of a new key | µs | 2.1 (1.7-2.2) | 1.4 (1.3-1.6) | 2.6 (2.1-2.7) V | 1.9 |  |
| 15,000 idle connections | CPU ms/s | 6.1 (5.5-6.7) | 6.4 (5.6-7.2) | 17 (15-19) V | 2.7 |  |
| 15,000 idle connections | RSS bytes each | 1,749 (1,693-1,766) | 1,750 (1,748-1,763) | 2,523 (1,186-2,724) V | 1.4 |  |
| GET on 15,000 connections | CPU µs | 29 (27-30) | 29 (26-31) | 35 (34-35) V | 1.2 | 1.2 |
| Connect, GET, close | CPU µs | 75 (59-78) | 64 (62-73) | 60 (56-75) V | 0.95 | 0.98 |
| Primary: `KEYS rare:*` | ms | 251 (235-256) | 237 (231-254) | 451 (439-575) V | 1.9 |  |
| Primary: `KEYS *rare*` | ms | 462 (447-466) | 461 (450-466) | 1,197 (1,180-1,753) V | 2.6 |  |
| Primary: `SCAN 0 COUNT 100000` | ms | 12 (11-12) | 10 (10-11) | 50 (38-60) V | 4.8 |  |
| Primary: `RANDOMKEY MATCH absent*` | ms | 269 (237-285) | 237 (232-245) |  |  |  |
| Primary: `KEYS rare:*` again | ms | 0.28 (0.24-0.43) | 0.27 (0.22-0.27) | 515 (457-535) V | 1,928 |  |
| Primary: `DBSIZE` | CPU µs | 0.63 (0.51-0.66) | 0.6 (0.5-0.63) | 0.55 (0.47-0.64) V | 0.92 | 1.3 |
| Primary: `RANDOMKEY` | CPU µs | 1.5 (1.2-1.6) | 1.3 (1-1.5) | 4.8 (4.6-4.9) V | 3.8 | 4.3 |
| Primary: `SCAN 0 COUNT 100` | CPU µs | 5.4 (4.9-6.1) | 5.1 (4.7-5.3) | 10 (10-11) V | 2 | 1.7 |
| Primary: `RANDOMKEY MATCH *00` | CPU µs | 80 (66-96) | 77 (61-80) |  |  |  |
| Primary: `RANDOMKEY MATCH rare:*` | CPU µs | 0.69 (0.65-0.69) | 0.61 (0.58-0.68) |  |  |  |
| Replica: `KEYS rare:*` | ms | 249 (230-290) | 244 (237-251) | 510 (422-532) V | 2.1 |  |
| Replica: `KEYS *rare*` | ms | 453 (452-460) | 449 (445-451) | 1,422 (1,146-1,429) V | 3.2 |  |
| Replica: `SCAN 0 COUNT 100000` | ms | 14 (14-17) | 15 (15-16) | 48 (47-51) V | 3.3 |  |
| Replica: `RANDOMKEY MATCH absent*` | ms | 242 (233-244) | 243 (232-249) |  |  |  |
| Replica: `KEYS rare:*` again | ms | 0.4 (0.26-1.4) | 0.28 (0.27-0.84) | 456 (405-570) V | 1,633 |  |
| Replica: `DBSIZE` | CPU µs | 0.53 (0.49-0.55) | 0.52 (0.48-0.62) | 0.61 (0.55-0.75) V | 1.2 | 1.6 |
| Replica: `RANDOMKEY` | CPU µs | 1.3 (1.2-1.4) | 1.3 (1.1-1.5) | 4.7 (4.5-5.8) V | 3.5 | 3.8 |
| Replica: `SCAN 0 COUNT 100` | CPU µs | 5.7 (5-7.4) | 4.9 (4.6-7.2) | 12 (9.7-16) V | 2.5 | 2 |
| Replica: `RANDOMKEY MATCH *00` | CPU µs | 77 (54-92) | 68 (57-81) |  |  |  |
| Replica: `RANDOMKEY MATCH rare:*` | CPU µs | 0.83 (0.55-0.94) | 0.68 (0.56-0.72) |  |  |  |
| Restart: first reply | ms | 108 (106-119) | 107 (105-109) | 20 (18-23) R | 0.19 |  |
| Restart: serves all keys | ms | 4,008 (3,684-4,405) | 3,554 (3,320-4,109) | 4,617 (4,457-5,306) V | 1.3 |  |
| Restart with an empty disk: first reply | ms | 16 (14-17) | 14 (13-15) | 19 (14-20) R | 1.4 |  |
| Restart with an empty disk: serves all keys | ms | 2,151 (2,141-2,296) | 2,472 (2,326-2,602) | 9,762 (8,953-9,920) V | 3.9 |  |
| Catch-up after a million missed writes | ms | 235 (221-261) | 254 (210-288) | 1,325 (1,128-1,599) R | 5.2 |  |
| Replica: 100 reads with no barrier, pipeline of 100 | µs | 175 (162-175) | 165 (162-176) | 287 (238-300) R | 1.7 |  |
| Replica: 100 reads with no barrier, pipeline of 10000 | µs | 41 (34-44) | 35 (35-38) | 120 (90-130) R | 3.4 |  |
| Replica: 100 reads with a DBSIZE, pipeline of 100 | µs | 309 (302-333) | 325 (285-332) | 306 (269-306) V | 0.94 |  |
| Replica: 100 reads with a DBSIZE, pipeline of 10000 | µs | 46 (42-46) | 42 (39-47) | 122 (118-141) V | 2.9 |  |
| Replica: 100 reads with a SCAN, pipeline of 100 | µs | 321 (306-328) | 335 (319-341) | 295 (222-297) R | 0.88 |  |
| Replica: 100 reads with a SCAN, pipeline of 10000 | µs | 40 (38-42) | 45 (43-62) | 126 (124-152) V | 2.8 |  |
| Replica: 100 reads with a RANDOMKEY, pipeline of 100 | µs | 314 (293-349) | 321 (310-344) | 277 (269-284) V | 0.86 |  |
| Replica: 100 reads with a RANDOMKEY, pipeline of 10000 | µs | 37 (35-37) | 39 (36-46) | 133 (121-137) V | 3.4 |  |
| Replica: 100 reads with a just-expired key, pipeline of 100 | µs | 281 (281-294) | 230 (200-231) | 258 (236-297) R | 1.1 |  |
| Replica: 100 reads with a just-expired key, pipeline of 10000 | µs | 61 (43-64) | 38 (35-51) | 113 (107-116) R | 3 |  |
| Replica: 100 reads with a DBSIZE while keys expire, pipeline of 100 | µs | 525 (467-530) | 368 (292-372) | 276 (263-305) V | 0.75 |  |
| Replica: 100 reads with a DBSIZE while keys expire, pipeline of 10000 | µs | 54 (49-57) | 45 (44-48) | 117 (113-127) V | 2.6 |  |
| Replica: 100 reads with a SCAN while keys expire, pipeline of 100 | µs | 330 (318-377) | 344 (318-362) | 276 (268-287) V | 0.8 |  |
| Replica: 100 reads with a SCAN while keys expire, pipeline of 10000 | µs | 44 (44-51) | 46 (39-50) | 136 (124-140) V | 3 |  |
| Replica: 100 reads with a RANDOMKEY while keys expire, pipeline of 100 | µs | 322 (320-344) | 322 (304-348) | 285 (263-291) R | 0.89 |  |
| Replica: 100 reads with a RANDOMKEY while keys expire, pipeline of 10000 | µs | 47 (41-49) | 38 (38-46) | 118 (107-139) R | 3.1 |  |
| valkey-benchmark -t set | CPU µs | 33 (33-33) | 21 (18-23) | 20 (19-23) V | 0.97 | 1 |
| valkey-benchmark -t get | CPU µs | 20 (19-23) | 28 (18-32) | 11 (11-14) V | 0.39 | 0.62 |
| valkey-benchmark -t incr | CPU µs | 32 (31-32) | 23 (17-26) | 21 (20-22) R | 0.9 | 0.9 |
| valkey-benchmark -t lpush | CPU µs | 33 (32-33) | 29 (29-33) | 20 (17-22) R | 0.69 | 0.71 |
| valkey-benchmark -t rpop | CPU µs | 33 (32-35) | 26 (24-40) | 22 (21-27) R | 0.83 | 0.56 |
| valkey-benchmark -t sadd | CPU µs | 21 (18-22) | 25 (22-27) | 13 (11-15) V | 0.51 | 0.56 |
| valkey-benchmark -t hset | CPU µs | 32 (30-38) | 24 (22-26) | 21 (21-26) R | 0.9 | 0.84 |
| valkey-benchmark -t zadd | CPU µs | 19 (19-24) | 22 (21-33) | 14 (11-17) V | 0.63 | 1 |
| valkey-benchmark -t set -P 16 | CPU µs | 2.8 (2.8-3.1) | 2.1 (1.9-2.1) | 4.5 (4.2-4.7) R | 2.1 | 1.5 |
| valkey-benchmark -t get -P 16 | CPU µs | 1.6 (1.2-1.7) | 1.7 (1.7-2) | 1.2 (1.2-1.3) R | 0.74 | 0.98 |
| SET | CPU µs | 2.8 (2.6-3.1) | 2.2 (1.7-2.3) | 7.2 (6.8-9.2) R | 3.3 | 2.8 |
| EXPIRE | CPU µs | 2.9 (2.5-2.9) | 2.1 (1.8-2.2) | 5.5 (4.9-6.4) R | 2.6 | 1.9 |
| TTL | CPU µs | 0.88 (0.7-0.92) | 0.87 (0.69-0.92) | 1 (0.99-1.5) R | 1.2 | 1.4 |
| DEL | CPU µs | 1.2 (1.1-1.3) | 0.92 (0.74-0.97) | 1.7 (1.6-1.9) V | 1.8 | 1.9 |
| INCR | CPU µs | 2.6 (2.3-2.9) | 2 (2-2.1) | 4.3 (4.1-4.5) R | 2.2 | 1.6 |
| APPEND | CPU µs | 3.5 (3.3-3.5) | 2.3 (2.3-2.7) | 5.2 (5-5.7) R | 2.2 | 1.7 |
| MSET | CPU µs | 4.6 (4-4.7) | 3.4 (2.9-3.8) | 9.3 (9.2-9.8) R | 2.8 | 2.5 |
| MGET | CPU µs | 1.2 (0.97-1.2) | 1.2 (1.2-1.6) | 1.9 (1.6-2.1) V | 1.5 | 1.8 |
| HSET | CPU µs | 3.2 (3.2-3.4) | 2.9 (2.9-3) | 7.6 (7.4-8.6) R | 2.6 | 2.4 |
| HINCRBY | CPU µs | 3.9 (3.9-4.2) | 3.1 (2.9-3.5) | 8.2 (8-8.7) R | 2.7 | 2.6 |
| HGET | CPU µs | 1.1 (1-1.2) | 1.1 (0.86-1.2) | 1.6 (1.4-1.7) R | 1.4 | 1.8 |
| HGETALL | CPU µs | 2.4 (2.1-2.4) | 2.1 (1.9-2.4) | 3.5 (3.4-3.7) R | 1.7 | 0.99 |
| SADD | CPU µs | 4.2 (3.5-4.4) | 2.8 (2.7-2.9) | 6.4 (5.4-6.6) R | 2.3 | 1.3 |
| SISMEMBER | CPU µs | 1.1 (1.1-1.2) | 1.2 (1-1.2) | 1.2 (1.1-1.3) R | 1.1 | 1.3 |
| SMEMBERS | CPU µs | 1.9 (1.7-1.9) | 1.7 (1.5-1.8) | 2.8 (1.9-2.8) R | 1.6 | 0.97 |
| SPOP | CPU µs | 3.2 (3.1-3.6) | 2.6 (2.4-2.8) | 5.9 (5.3-6) R | 2.3 | 1.4 |
| ZADD | CPU µs | 3.7 (3.6-3.8) | 3.2 (3-3.4) | 7.1 (6.6-7.3) R | 2.2 | 1.7 |
| ZINCRBY | CPU µs | 3.9 (3.7-4.5) | 2.9 (2.7-3) | 7.1 (7-7.8) R | 2.4 | 2 |
| ZRANGE | CPU µs | 1.8 (1.6-2) | 1.7 (1.7-1.8) | 2.3 (2.3-2.9) R | 1.4 | 0.77 |
| ZPOPMIN | CPU µs | 4.2 (3.4-4.4) | 2.8 (2.5-3.1) | 5.6 (4.9-6.3) R | 2 | 1.3 |
| RPUSH | CPU µs | 3.3 (3.2-3.3) | 2.4 (2.3-2.9) | 5.3 (4.7-5.8) R | 2.2 | 1.7 |
| LRANGE | CPU µs | 1.6 (1.6-1.7) | 1.5 (1.5-1.6) | 1.7 (1.6-2.2) R | 1.2 | 0.83 |
| LPOP | CPU µs | 2.8 (2.6-3) | 2.1 (2-2.5) | 5.2 (5-5.9) R | 2.4 | 2 |
| EVAL | CPU µs | 4.2 (3.6-4.2) | 2.9 (2.9-3.4) | 7.1 (7.1-7.4) R | 2.4 | 2.2 |
| PING | CPU µs | 0.34 (0.33-0.39) | 0.35 (0.3-0.37) | 0.52 (0.47-0.59) R | 1.5 | 1.2 |
| MULTI with 2 SETs | CPU µs | 6.1 (5.9-6.7) | 4.3 (4.2-5.4) | 12 (11-14) R | 2.7 | 2 |
| MULTI with 10 SETs | CPU µs | 27 (24-29) | 22 (20-23) | 45 (41-49) R | 2 | 1.3 |
| MULTI with 100 SETs | CPU µs | 235 (199-298) | 218 (190-222) | 388 (361-424) R | 1.8 | 1.1 |
| MULTI with 1000 SETs | CPU µs | 1,904 (1,510-2,841) | 1,859 (1,717-2,161) | 3,702 (3,551-3,773) R | 2 | 1.4 |
| WATCH, MULTI with 2 SETs | CPU µs | 11 (8.2-11) | 6.6 (6.3-6.8) | 15 (14-15) R | 2.3 | 1.8 |
| Replica: MULTI with 10 GETs | CPU µs | 6.1 (6-6.9) | 6.8 (6.8-6.9) | 11 (11-11) V | 1.6 | 1.6 |
| SET 16 B | CPU µs | 2.7 (2.4-2.9) | 2.5 (2.2-2.6) | 5.6 (5.5-6) R | 2.3 | 1.7 |
| GET 16 B | CPU µs | 0.83 (0.76-0.96) | 0.75 (0.72-0.87) | 1.3 (1.1-1.8) R | 1.7 | 2.1 |
| SET 1 KB | CPU µs | 28 (27-28) | 22 (20-23) | 11 (11-15) R | 0.52 | 0.82 |
| GET 1 KB | CPU µs | 2.7 (2.6-2.8) | 3.3 (2.4-3.3) | 2.6 (1.7-3) R | 0.77 | 0.91 |
| SET 4 KB | CPU µs | 28 (27-61) | 28 (24-28) | 27 (24-29) R | 0.99 | 1.3 |
| GET 4 KB | CPU µs | 5.7 (5.4-6) | 6.1 (5.5-7.9) | 4.5 (4.4-4.8) R | 0.73 | 1 |
| SET 16 KB | CPU µs | 234 (84-235) | 146 (141-184) | 87 (84-92) R | 0.59 | 0.79 |
| GET 16 KB | CPU µs | 12 (12-13) | 13 (12-14) | 11 (8.1-12) V | 0.88 | 1.1 |
| SET 128 KB | CPU µs | 744 (704-1,233) | 938 (899-972) | 336 (302-364) R | 0.36 | 0.73 |
| GET 128 KB | CPU µs | 118 (74-120) | 89 (69-92) | 59 (58-83) V | 0.66 | 0.75 |
| SET 1024 KB | CPU µs | 13,019 (7,040-13,523) | 8,555 (8,166-8,735) | 2,186 (2,121-2,645) R | 0.26 | 0.54 |
| GET 1024 KB | CPU µs | 480 (459-506) | 449 (444-460) | 295 (293-396) V | 0.66 | 0.91 |
| HSET in a million elements | CPU µs | 3.3 (3.1-3.7) | 2.4 (2.2-2.8) | 4.7 (4.7-5.7) R | 2 | 1.5 |
| HGET in a million elements | CPU µs | 1.1 (1-1.6) | 1.1 (1-1.3) | 1.3 (1.3-1.5) R | 1.2 | 1.3 |
| SISMEMBER in a million elements | CPU µs | 1.3 (1.1-1.6) | 1.1 (1.1-1.3) | 1.3 (1.2-1.5) R | 1.2 | 1.3 |
| SRANDMEMBER in a million elements | CPU µs | 2.8 (2-3.2) | 2 (1.9-2.6) | 1.7 (1.5-2.1) R | 0.85 | 0.91 |
| ZADD in a million elements | CPU µs | 13 (11-13) | 10 (10-11) | 14 (13-15) R | 1.3 | 1.9 |
| ZRANK in a million elements | CPU µs | 2.4 (2-2.5) | 2.6 (2.2-2.7) | 2.5 (2.5-2.7) R | 0.96 | 0.99 |
| ZRANGEBYSCORE in a million elements | CPU µs | 2.6 (2.6-3.4) | 3.2 (2.8-3.5) | 3.6 (3.5-3.7) R | 1.1 | 0.98 |
| LINDEX in a million elements | CPU µs | 0.77 (0.72-1.4) | 0.87 (0.85-1.1) | 4.8 (4.6-5.2) V | 5.5 | 7 |
| LMOVE in a million elements | CPU µs | 4.1 (3.7-4.7) | 3.4 (3.2-3.7) | 4.5 (4.2-5.3) R | 1.3 | 1.2 |
| HGETALL hash | ms | 487 (156-553) | 216 (152-235) | 190 (182-191) R | 0.88 |  |
| SMEMBERS set | ms | 80 (55-198) | 56 (52-93) | 131 (110-199) V | 2.3 |  |
| LRANGE list 0 -1 | ms | 25 (22-30) | 20 (17-20) | 84 (77-93) V | 4.2 |  |
| ZRANGE zset 0 -1 WITHSCORES | ms | 61 (50-170) | 51 (47-77) | 120 (117-137) R | 2.3 |  |
| SRANDMEMBER set 500000 | ms | 64 (60-90) | 77 (66-88) | 754 (706-774) R | 9.8 |  |
| SINTERCARD 2 set half LIMIT 10 | ms | 0.32 (0.28-0.39) | 0.35 (0.35-0.41) | 0.15 (0.14-0.96) V | 0.42 |  |
| SINTERCARD 2 set half | ms | 68 (59-101) | 68 (64-74) | 117 (114-151) V | 1.7 |  |
| SDIFF set half | ms | 149 (125-171) | 146 (132-164) | 426 (405-430) V | 2.9 |  |
| SUNION set half | ms | 133 (132-138) | 146 (138-157) | 356 (318-416) V | 2.4 |  |
| ZUNION 2 zset half | ms | 420 (362-493) | 384 (371-528) | 2,309 (2,247-2,966) R | 6 |  |
| SINTERSTORE result set half | ms | 364 (219-378) | 194 (192-427) | 212 (205-314) V | 1.1 |  |
| SUNIONSTORE result set half | ms | 820 (392-836) | 634 (373-1,007) | 287 (247-309) V | 0.45 |  |
| ZINTERSTORE result 2 zset half | ms | 310 (302-380) | 467 (270-475) | 1,065 (1,062-1,433) R | 2.3 |  |
| ZUNIONSTORE result 2 zset half | ms | 1,081 (780-1,302) | 904 (792-1,266) | 1,941 (1,832-2,210) V | 2.1 |  |
| ZRANGESTORE result zset 0 -1 | ms | 448 (441-536) | 428 (409-487) | 479 (449-544) V | 1.1 |  |
| COPY hash result | ms | 454 (401-495) | 368 (353-593) | 199 (182-209) V | 0.54 |  |
| COPY zset result | ms | 338 (302-360) | 352 (318-467) | 319 (299-375) V | 0.91 |  |
| COPY list result | ms | 165 (155-175) | 161 (121-168) | 4.6 (4.5-6.4) R | 0.028 |  |
| LPOS list absent | ms | 11 (7.7-11) | 12 (11-12) | 17 (17-21) R | 1.5 |  |
| LREM list 0 absent | ms | 10 (8-12) | 12 (12-12) | 16 (16-30) R | 1.3 |  |
| LTRIM list 0 499999 | ms | 1.9 (1.5-2.3) | 1.7 (1.6-1.7) | 0.43 (0.43-0.62) R | 0.26 |  |
| ZREMRANGEBYRANK zset 0 499999 | ms | 187 (160-208) | 186 (152-189) | 124 (108-132) V | 0.67 |  |
| SPOP set 500000 | ms | 268 (195-312) | 266 (245-298) | 665 (551-707) R | 2.5 |  |
| DEL hash | ms | 3.5 (2.4-145) | 0.75 (0.64-0.89) | 0.18 (0.16-0.2) V | 0.24 |  |
| Replica: `SCAN 0 COUNT 100`, 90% just expired | ms | 6.5 (1.4-21) | 3.1 (0.63-3.4) | 0.28 (0.27-0.33) V | 0.092 |  |
| Primary: `SCAN 0 COUNT 100`, 90% just expired | ms | 18 (0.29-21) | 1.4 (0.22-2.1) | 0.49 (0.41-0.5) V | 0.36 |  |
| Replica: `RANDOMKEY`, 90% just expired | ms | 5.6 (0.24-8.1) | 1.5 (0.2-2.2) | 0.1 (0.088-0.19) R | 0.07 |  |
| Primary: `RANDOMKEY`, 90% just expired | ms | 3.7 (0.28-8.1) | 0.62 (0.18-4) | 0.2 (0.16-0.39) V | 0.33 |  |
| Replica: `RANDOMKEY MATCH *00`, 90% just expired | ms | 3.3 (2.9-10) | 3.8 (0.87-5.5) |  |  |  |
| Primary: `RANDOMKEY MATCH *00`, 90% just expired | ms | 1.9 (1.5-9.8) | 1.1 (0.47-2.3) |  |  |  |
| Replica: `DBSIZE`, 90% just expired | ms | 7.7 (4.6-15) | 3.8 (3.3-5.1) | 0.1 (0.079-0.1) V | 0.026 |  |
| Primary: `DBSIZE`, 90% just expired | ms | 2.4 (0.48-3.2) | 0.75 (0.38-3.7) | 0.11 (0.099-0.11) V | 0.14 |  |

## Bitmaps and HyperLogLogs

`--groups bitmaps hyperloglogs --million-keys 1`: three runs of build 4a1f1a7, while other jobs loaded the
machine and shared the cores. A case with two commands is timed as a pair. Bit offsets are constant. `BITOP` alone
inverts a whole value, and after `BITFIELD` it recomputes a result of which one byte changes. A sparse
HyperLogLog has 640 to 800 elements.

| Case | Unit | slotkv-replicated | Better peer | Ratio | Rate ratio |
| --- | --- | --- | --- | --- | --- |
| BITPOS in 128 B | CPU µs | 0.75 (0.71-0.87) | 0.81 (0.73-1.1) R | 1.1 | 1.1 |
| SETBIT, SETBIT in 128 B | CPU µs | 2.4 (2.3-2.4) | 4.7 (4.5-5.9) R | 2 | 1.5 |
| GETBIT in 128 B | CPU µs | 0.63 (0.6-0.67) | 0.69 (0.64-1) R | 1.1 | 1.3 |
| BITFIELD in 128 B | CPU µs | 1.7 (1.6-1.7) | 3.7 (3.3-4.4) R | 2.1 | 1.4 |
| BITFIELD_RO in 128 B | CPU µs | 0.79 (0.68-0.8) | 0.82 (0.75-1.2) R | 1 | 1.2 |
| BITCOUNT in 128 B | CPU µs | 0.71 (0.57-0.74) | 0.65 (0.53-0.97) R | 0.92 | 1.1 |
| GET, BITFIELD in 128 B | CPU µs | 2.1 (1.9-2.1) | 4 (3.9-5.4) R | 1.9 | 1.5 |
| BITOP in 128 B | CPU µs | 1.9 (1.8-2) | 3.5 (3.5-4.6) R | 1.8 | 1.5 |
| BITFIELD, BITOP in 128 B | CPU µs | 3.1 (2.9-3.3) | 7.2 (6.2-9.3) R | 2.3 | 1.1 |
| BITPOS in 8 KB | CPU µs | 2.1 (1.8-2.7) | 1.9 (1.9-2.5) V | 0.89 | 1.1 |
| SETBIT, SETBIT in 8 KB | CPU µs | 2.5 (2.4-2.7) | 5.1 (4.8-5.2) R | 2 | 1.4 |
| GETBIT in 8 KB | CPU µs | 0.59 (0.57-0.69) | 0.56 (0.53-0.84) R | 0.95 | 1.1 |
| BITFIELD in 8 KB | CPU µs | 1.7 (1.6-1.8) | 3.8 (3-3.8) R | 2.2 | 1.5 |
| BITFIELD_RO in 8 KB | CPU µs | 0.68 (0.63-0.81) | 0.7 (0.66-1.1) R | 1 | 1.2 |
| BITCOUNT in 8 KB | CPU µs | 1.6 (1.6-2) | 1.3 (1.1-1.4) R | 0.78 | 1 |
| GET, BITFIELD in 8 KB | CPU µs | 11 (7.2-12) | 9.6 (9.1-13) V | 0.84 | 0.65 |
| BITOP in 8 KB | CPU µs | 50 (44-52) | 6.5 (6.3-7.4) R | 0.13 | 0.1 |
| BITFIELD, BITOP in 8 KB | CPU µs | 6.1 (5.9-6.5) | 12 (11-12) R | 1.9 | 1.3 |
| BITPOS in 1 MB | CPU µs | 54 (46-57) | 88 (61-96) V | 1.6 | 2.2 |
| SETBIT, SETBIT in 1 MB | CPU µs | 2.5 (2.1-2.7) | 5.6 (5.3-5.6) R | 2.2 | 1.8 |
| GETBIT in 1 MB | CPU µs | 0.66 (0.54-0.68) | 0.8 (0.75-0.88) R | 1.2 | 1.5 |
| BITFIELD in 1 MB | CPU µs | 1.7 (1.7-1.9) | 3.8 (3.4-3.9) R | 2.2 | 1.7 |
| BITFIELD_RO in 1 MB | CPU µs | 0.79 (0.64-0.82) | 0.7 (0.66-0.96) R | 0.88 | 1 |
| BITCOUNT in 1 MB | CPU µs | 47 (44-56) | 37 (32-61) V | 0.79 | 1 |
| GET, BITFIELD in 1 MB | CPU µs | 559 (519-638) | 582 (450-618) V | 1 | 1.1 |
| BITOP in 1 MB | CPU µs | 5,378 (4,297-5,460) | 240 (178-247) R | 0.045 | 0.033 |
| BITFIELD, BITOP in 1 MB | CPU µs | 142 (137-154) | 289 (280-381) R | 2 | 0.88 |
| PFADD, sparse | CPU µs | 3.3 (2.4-4.6) | 4.9 (4.8-5.3) R | 1.5 | 1 |
| PFADD of a known element, sparse | CPU µs | 1.1 (0.85-1.6) | 1.1 (0.78-1.3) R | 1 | 0.86 |
| PFCOUNT, sparse | CPU µs | 0.56 (0.44-0.61) | 0.77 (0.69-0.84) R | 1.4 | 1.5 |
| PFCOUNT of two keys, sparse | CPU µs | 13 (10-15) | 17 (16-17) R | 1.3 | 1.4 |
| PFADD, PFCOUNT, sparse | CPU µs | 8.7 (7.2-10) | 16 (14-17) V | 1.8 | 1.1 |
| PFMERGE, sparse | CPU µs | 90 (85-105) | 7,310 (6,172-9,443) V | 81 | 54 |
| PFADD, dense | CPU µs | 1.6 (1.4-1.6) | 2.6 (2.1-2.9) R | 1.7 | 1.2 |
| PFADD of a known element, dense | CPU µs | 0.54 (0.51-0.64) | 0.53 (0.49-0.92) R | 0.98 | 1.1 |
| PFCOUNT, dense | CPU µs | 0.56 (0.44-0.66) | 0.53 (0.49-0.72) R | 0.94 | 1 |
| PFCOUNT of two keys, dense | CPU µs | 9.2 (7-11) | 9.8 (7.8-11) R | 1.1 | 1.1 |
| PFADD, PFCOUNT, dense | CPU µs | 8.1 (6.9-9.2) | 28 (26-29) R | 3.4 | 2 |
| PFMERGE, dense | CPU µs | 22 (20-32) | 20 (20-22) V | 0.89 | 0.89 |

## Hash field TTLs

`--groups field-ttls`, with 200,000 small hashes and one large one. Three runs, while other work loaded the machine.

| Case | Unit | slotkv-replicated | Valkey | Redis |
| --- | --- | --- | --- | --- |
| New hash of 4 expiring fields | bytes | 173 (173-173) | 433 (431-434) | 264 (263-267) |
| HEXPIRE of 4 expiring fields | CPU µs | 7.5 (7.2-7.9) | 16 (16-18) | 20 (16-22) |
| HGETALL of 4 expiring fields | CPU µs | 1.3 (1.2-1.4) | 3.7 (3.7-3.7) | 3.6 (3.2-3.7) |
| HSETEX among 4 expiring fields | CPU µs | 3.3 (2.8-3.4) | 15 (15-16) | 14 (12-16) |
| HEXPIRE among 4 expiring fields | CPU µs | 3.1 (3.1-3.6) | 13 (13-15) | 12 (9.5-14) |
| HGETEX among 4 expiring fields | CPU µs | 3.3 (3.2-3.7) | 14 (12-15) | 11 (10-14) |
| HPERSIST, HEXPIRE among 4 expiring fields | CPU µs | 5.6 (5.1-6.2) | 24 (22-27) | 16 (16-22) |
| HTTL among 4 expiring fields | CPU µs | 1.2 (0.95-1.2) | 2.8 (2.3-2.9) | 1.7 (1.6-2.6) |
| HGET among 4 expiring fields | CPU µs | 1.1 (0.82-1.2) | 2.4 (2.3-2.8) | 1.8 (1.6-2.5) |
| HLEN among 4 expiring fields | CPU µs | 1.1 (0.78-1.2) | 1.7 (1.2-1.8) | 1.4 (1.4-2) |
| New expiring field of a large hash | bytes | 71 (71-71) | 92 (90-94) | 72 (72-72) |
| HSETEX among 1M expiring fields | CPU µs | 11 (10-12) | 18 (18-19) | 20 (18-23) |
| HEXPIRE among 1M expiring fields | CPU µs | 11 (9.5-12) | 12 (12-13) | 16 (14-18) |
| HGETEX among 1M expiring fields | CPU µs | 11 (9-11) | 12 (12-14) | 17 (15-19) |
| HPERSIST, HEXPIRE among 1M expiring fields | CPU µs | 16 (16-18) | 23 (22-25) | 29 (27-34) |
| HTTL among 1M expiring fields | CPU µs | 1.2 (1.1-1.4) | 1.9 (1.7-2.3) | 1.9 (1.5-1.9) |
| HGET among 1M expiring fields | CPU µs | 1.1 (1-1.2) | 1.8 (1.2-2.2) | 1.9 (1.4-1.9) |
| HLEN among 1M expiring fields | CPU µs | 0.68 (0.6-0.74) | 0.79 (0.57-1.1) | 0.51 (0.5-0.61) |

## Pub/sub

`--groups pubsub --million-keys 1`: three runs beside Valkey only, while other jobs overloaded the machine. Valkey sends
every message to both replicas. [pubsub.md](pubsub.md#latency-and-throughput-before-release-040) has latencies.

| Case | Unit | slotkv-replicated | Valkey | Ratio | Rate ratio |
| --- | --- | --- | --- | --- | --- |
| PUBLISH, no subscriber | CPU µs | 0.57 (0.49-0.57) | 6.8 (6-7.7) | 12 | 5.8 |
| PUBLISH, 1 subscriber | CPU µs | 0.64 (0.63-0.66) | 7.8 (6.3-8.5) | 12 | 6.2 |
| PUBLISH, 1 subscriber on a replica | CPU µs | 1.3 (1.2-1.5) | 8.2 (7.7-8.7) | 6.6 | 5.2 |
| PUBLISH, 20 subscribers | CPU µs | 2.1 (1.8-2.6) | 14 (9.9-14) | 6.5 | 5.1 |
| PUBLISH, 100 other patterns | CPU µs | 0.71 (0.65-0.75) | 9.2 (7-9.3) | 13 | 8.3 |
| SPUBLISH, 1 subscriber | CPU µs | 0.47 (0.42-0.68) | 7.9 (6.7-7.9) | 17 | 7.8 |
| SET with its two events | CPU µs | 2.6 (2.2-3) | 10 (10-10) | 4 | 4.4 |

## Blocking commands

`--groups blocking --million-keys 1`: three runs beside Valkey only, on an idle 32-core machine. The proxy shares a replica's core, and its
CPU time counts. Valkey runs the proxied cases directly, and without `WAIT` except in the pipelined one.

| Case | Unit | slotkv-fsync | slotkv-replicated | Valkey |
| --- | --- | --- | --- | --- |
| Direct: RPUSH and BLPOP | CPU µs | 5.5 (4.8-6.3) | 4.7 (3.5-6.4) | 14 (11-15) |
| Direct: a job for 50 workers | CPU µs | 127 (125-133) | 70 (56-71) | 55 (52-62) |
| Direct: from the reply to RPUSH to BLPOP's reply, p99 | ms | 0.095 (0.086-0.13) | 0.15 (0.14-0.19) | 0.067 (0.063-0.082) |
| Direct: from sending RPUSH to BLPOP's reply, p99 | ms | 0.88 (0.86-1.1) | 0.77 (0.68-1.8) | 0.38 (0.33-0.46) |
| Direct: 10,000 blocked clients | CPU ms/s | 19 (14-20) | 19 (15-21) | 17 (13-19) |
| Direct: one RPUSH wakes 10,000 clients | ms | 120 (113-141) | 131 (113-149) | 187 (138-188) |
| Proxied: RPUSH and BLPOP | CPU µs | 92 (90-123) | 66 (64-72) | 13 (12-14) |
| Proxied: a job for 50 workers | CPU µs | 165 (163-199) | 111 (103-134) | 56 (54-66) |
| Proxied: from the reply to RPUSH to BLPOP's reply, p99 | ms | 0.48 (0.42-0.74) | 0.39 (0.33-1.1) | 0.071 (0.053-0.11) |
| Proxied: from sending RPUSH to BLPOP's reply, p99 | ms | 1.6 (1.3-2) | 1.1 (1.1-2.7) | 0.45 (0.39-0.98) |
| Proxied: 10,000 blocked clients | CPU ms/s | 23 (20-25) | 17 (17-23) | 21 (18-23) |
| Proxied: one RPUSH wakes 10,000 clients | ms | 167 (122-187) | 146 (136-156) | 136 (133-181) |

## Streams

`--groups large-streams streams --million-keys 1`, measured in the same way. An order has three fields with 24 bytes of values, and `large` has 10 million orders.
`XREADGROUP` rows are for each entry, on one connection. A proxy's CPU time counts, and Valkey has no proxy in either set of rows. A stall is the longest reply
within 2 s. While `large` migrated on a loaded machine, in 1.2 to 1.6 s, it was 8 ms.

| Case | Unit | slotkv-replicated | Valkey |
| --- | --- | --- | --- |
| Entry of an order | bytes | 32 (32-32) | 37 (37-37) |
| Entry of one digit | bytes | 8.3 (8.3-8.4) | 11 (11-11) |
| New stream | bytes | 150 (150-150) | 4,311 (4,311-4,311) |
| Longest stall of BGSAVE | ms | 4.8 (3.9-6.5) | 33 (29-34) |
| Longest stall of XTRIM large MAXLEN 5000000 | ms | 3.9 (2.9-4.9) | 51 (26-53) |
| Longest stall of UNLINK large | ms | 3.9 (3.7-7) | 4.7 (3.8-9.6) |
| Direct: XADD | CPU µs | 2.1 (2-2.8) | 9.7 (8-10) |
| Direct: XADD MAXLEN ~ 1000 | CPU µs | 2.2 (2.1-2.6) | 11 (8.1-12) |
| Direct: XADD MAXLEN 1000 | CPU µs | 5.4 (4.6-6.6) | 40 (26-43) |
| Direct: XADD to small streams | CPU µs | 3.1 (2.7-3.7) | 16 (15-21) |
| Direct: XADD of 4 KB | CPU µs | 24 (23-29) | 32 (29-39) |
| Direct: XRANGE of 10 | CPU µs | 5.5 (5-7.5) | 14 (11-18) |
| Direct: XREAD of 100 | CPU µs | 30 (27-32) | 128 (79-131) |
| Direct: XREADGROUP, XACK of 1 | CPU µs | 13 (10-15) | 47 (31-48) |
| Direct: XREADGROUP, XACK of 100 | CPU µs | 1.6 (1.6-1.7) | 23 (18-25) |
| Proxied: XADD | CPU µs | 4.5 (2.8-4.6) | 9.1 (8.1-11) |
| Proxied: XADD MAXLEN ~ 1000 | CPU µs | 3.6 (2.7-4.2) | 9.3 (8.8-13) |
| Proxied: XADD MAXLEN 1000 | CPU µs | 7.4 (6.1-8.2) | 41 (32-44) |
| Proxied: XADD to small streams | CPU µs | 5.4 (4.7-6.2) | 19 (17-21) |
| Proxied: XADD of 4 KB | CPU µs | 49 (35-54) | 34 (31-37) |
| Proxied: XRANGE of 10 | CPU µs | 10 (7.2-12) | 17 (13-20) |
| Proxied: XREAD of 100 | CPU µs | 85 (60-86) | 128 (81-136) |
| Proxied: XREADGROUP, XACK of 1 | CPU µs | 18 (12-19) | 47 (32-47) |
| Proxied: XREADGROUP, XACK of 100 | CPU µs | 2.3 (1.8-2.4) | 24 (16-25) |

## Client tracking

`--groups tracking --million-keys 1`: three runs of each system in separate invocations, on twelve cores of a loaded machine. The readers are Python clients, so the
rows with 100,000 keys include the nodes' idle cost. An earlier invocation under more load gave slotkv up to 0.92 ms, 594 ms directly and 1,455 ms proxied.

| Case | Unit | slotkv-replicated | Valkey |
| --- | --- | --- | --- |
| Direct: from the reply to SET to its invalidation, p99 | ms | 0.098 (0.091-0.099) | 0.19 (0.13-0.23) |
| Direct: the same with BCAST | ms | 0.087 (0.082-0.094) | 0.096 (0.087-0.15) |
| Direct: one SET invalidates 1,000 caches | ms | 17 (16-19) | 34 (32-42) |
| Direct: tracking 100,000 keys | CPU ms | 341 (312-364) | 189 (182-261) |
| Proxied: from the reply to SET to its invalidation, p99 | ms | 0.12 (0.1-0.13) | 0.22 (0.19-0.28) |
| Proxied: the same with BCAST | ms | 0.69 (0.14-0.83) | 0.13 (0.097-0.25) |
| Proxied: one SET invalidates 1,000 caches | ms | 14 (12-18) | 33 (23-37) |
| Proxied: tracking 100,000 keys | CPU ms | 495 (415-568) | 140 (139-163) |
| Replica: from the reply to SET to its invalidation, p99 | ms | 3.6 (2.4-3.6) | Not measured |

## Gaps

Sizes compare the medians of `slotkv-replicated` and the better peer.

| Gap | Size | Cause |
|---|---|---|
| `COPY` of a million-item list | 130-160 ms against 4-5 | Each item becomes one effect in the log, which a replica must hold before the reply. The peers replicate the command |
| `COPY` of a hash or sorted set, set `STORE` commands, `ZREMRANGEBYRANK` | Up to 2.2 times | The same |
| `SET` of 16 KB to 1 MB; also of 1 KB at ten million keys | 1.4-2.3 times the CPU; 1.7-3.9 at ten million keys | Every node checksums the value and writes it to its log. Each [checkpoint](../docs/internals/replication.md#snapshots-and-checkpoints) writes all keys again |
| `BITOP` that changes most of a large destination, or creates it | 8 times the CPU at 8 KB, 22 at 1 MB | It logs the result as `SET` does. The peers replicate the command |
| `GET` of 1 KB to 1 MB | 1.1-1.7 times the CPU | A quorum confirms each batch, and a batch has few large replies |
| Unpipelined requests, and `GET` in pipelines of 16 | Up to 2.6 times the CPU | A quorum confirms each batch, of reads too |
| A short replica pipeline with `DBSIZE`, `SCAN` or `RANDOMKEY` | One round trip to the primary; one commit if a key in the result may have expired | Replies are ordered, and wait for the [barrier](../docs/internals/replication.md#replica-barriers). Long pipelines share barriers |
| One short command on a large collection: `LTRIM`, `DEL`, `SINTERCARD LIMIT` | 0.3-1.7 ms against 0.1-0.4 | The reply waits for a quorum, and the peers' does not |
| The first listings after most keys expire | Up to 4 ms (18 with `fsync`) against 0.1-0.5 | slotkv's results exclude expired keys, which takes a committed time. The peers' `DBSIZE` includes them |
| Pipelined blocking commands through a proxy | 5 to 7 times the CPU, and one commit each | Later requests must not run before a blocking one has ended, so the proxy sends it alone |
| A job for one of many waiting workers, with `fsync` | 2.3 times the CPU, and 3 times through a proxy | Each job has its own commit, for which Valkey does not wait |
| Waking a proxy's waiter | One round trip and one commit after the push | The proxy repeats the request, so that a failover finds no pop in flight |
| An invalidation on a replica of an idle shard | A p99 of 3.6 ms, against the target of 2 | The primary delays a commit notification by 2 ms, so that the next entry can carry it. The replica's own reads lag equally |
| The first tracked read of a key | 2 to 7 times the CPU | A quorum confirms each request, and `TrackingTable::record_read` takes about 0.5 µs for a new key |
| `XADD` of 4 KB through a proxy | 1.4 times the CPU | The proxy copies the entry, and every node checksums and logs it |
| `SRANDMEMBER` in a million elements | 1.2-1.7 times the CPU | Not profiled |
| The first reply after a restart | 107-109 ms against 20 | Clients wait for a load of up to 100 ms instead of getting an error |

A slow command blocks its node while it runs, as in the peers. It causes no election unless it
exceeds `--busy-timeout-ms` ([replication.md](../docs/internals/replication.md)).
