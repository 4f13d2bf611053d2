# Independent promise check

## With proxies, zones and repair

Checked by a language model that had written none of the code, except the fixes marked below. Runs A and B used commit
b96230b. Run C used 9da8ea2 with the proxy's fix of 241cba2. No write was lost and no reply was wrong.

Nine servers of 4 cores and a client of 8 were virtual machines with a round trip of 1 to 3 ms, and cost 9.3 core-hours. Their
speed varies, and the busiest used about 80% of their CPU. In three zones, six hosts ran eight shards under agents, and three had
four spares each (two in C). Settings were the defaults, except a password, `maxmemory 1gb`, `repair-delay-ms 12000` and
`notify-keyspace-events Kx`. Clocks were set before each run and drifted by up to 13 ms. The checks kept their default tolerances.

| Client | Load |
|---|---|
| Two `slotkv-bench onsale` | 20,000 operations/s each: one direct with migrations and imports, one through a proxy |
| Two `checker record`, on the same registers | 400 requests/s each: one direct with `--transfers`, one mostly through two proxies |
| A recorder of the new data types, not in the repository | Each transaction or script asserts and raises a version, sets a bit, a HyperLogLog element, an expiring field and a hold, may persist the previous hold, and publishes twice. 15% roll back. Half go through proxies, and half to moving slots. Subscribers are on eight nodes and both proxies |

| Run | TLS | On-sale operations | Migrations | History: writes (proxied) | Reads | Slot moves | New types: writes | Reads | Messages and events |
|---|---|---|---|---|---|---|---|---|---|
| A, 145 s | No | 5.8 million | 297 | 30,129 (13,712) | 73,987 | 179 | 28,015 | 35,994 | 430,537 |
| B, 225 s | Yes | 9.0 million | 346 | 41,342 (18,400) | 102,620 | 178 | 35,643 | 43,170 | 555,327 |
| C, 125 s | Yes | 5.0 million | 253 | 22,219 (9,791) | 55,277 | 144 | 21,745 | 25,904 | 362,732 |

Without a fault, the longest checkout of a second took up to about 0.09 s. A dash means no more than that. The two generators
used different slots, so some faults reached only the direct one.

| Run | Fault of one host, unless stated | Longest checkout, s: direct | Through the proxy |
|---|---|---|---|
| A | `drain`, reboot, `undrain`; all its nodes return at new ports; its agent is killed | - | - |
| A, C | `restart` of all hosts | 0.11 | - |
| A | Power loss during the `restart` of a peer, which stopped and named it | - | 0.25 |
| A | The proxy is killed for 0.3 s | - | 0.43 |
| A | A clean reboot while a peer is cut off | - | 1.0 |
| B | Power loss, also of a zone; pause; cut off from all | 0.31 | 0.28 |
| B | A zone is cut off from the servers but not from the clients | 0.50 | **3.07** |
| C | The same for each zone, once in one direction | 0.27 | 0.27 |
| B | 100 ms of delay; a disk of 20 operations/s. Latency was normal after 2 to 3 s | 0.47 | 0.44 |
| B | 20% packet loss. Latency was normal after 4 s | 0.67 | - |
| B | The wall clock steps an hour ahead and back, and the reverse | - | - |
| B | Destroyed, and repaired onto spares whose wall clock is an hour ahead | 0.30 | 0.30 |
| B | Replaced while only clients reach it. The spares lose power during the copy, and it returns | 0.27 | - |
| C | Destroyed, and the spares are cut off for 3 s, 2 s after the repair is due | - | - |
| B, C | Power loss of all for 1 s. In B one host loses its shared log, and one of the other shards its disk | 4.9 | 4.6 |

**The longest checkout can miss an outage.** The clean reboot stopped a shard of the direct generator for at least 0.43 s, and its
longest checkout took 63 ms. A checkout starts only after its holds are granted, and that shard had about 60 a second. So the
history was checked too. In A and B, no shard went more than 1.6 s without an acknowledged write, except in the power loss of all.
In C, the longest proxied request outside that took 1.0 s, during a partition.

| Promise | Evidence |
|---|---|
| P1, P7 | History, and 5.1 million audit reads |
| P2, P6 | History, with 36,265 refusals, 6,676 unknown outcomes and 8,266 watched writes; 620,139 orders |
| P3, F1 | 2.1 million checks of expired holds, and 40,589 listed holds |
| P4, F3 | 149,143 replica reads in the history, 76,908 of them through proxies |
| P5 | 896 imports, of which 180 rolled back, and the recorder's |
| Field TTLs, bitmaps and HyperLogLogs match one committed version | 105,068 reads, with 485,902 fields judged within 25 ms |
| A message is delivered only if it commits, and at most once. `expired` is never early, repeated or for a persisted hold | 1.3 million messages and events |
| A proxy's subscriber loses nothing in a failover or migration | It missed some only in the power losses of all. Subscribers on nodes lost messages in partitions and a few in failovers, as documented |
| Repair and rejoining need no operator | `cluster check` passed after each run |

**The checks can fail.** After a power loss of all hosts under `--durability replicated`, the generators reported 55,320 lost
writes, the history 12,300, and the third recorder 1,514, with 19,726 uncommitted messages. That recorder also detected each of
eight corrupted records.

### Faults found

All but the first and the last were found by probes on one machine.

| Fault | Now |
|---|---|
| A former primary that only the proxy reaches answered its pings, and held requests for 3 s | The proxy abandons them once the new primary lists that node as not in sync. Fixed by the checker |
| An import of Redis's append-only file revived an expired field, which Redis's own load does not | [Refused](field-ttls.md#what-went-wrong). Fixed by the checker |
| `DBSIZE` blocked for up to 175 ms when a million hashes lost one of two fields | [14 ms](field-ttls.md#many-hashes-at-once). Fixed by the checker |
| Members that exchanged addresses without a reboot found each other's markers, reported lost data and stopped their shard | A marker names its node |
| While a refused copy of a member kept running, about one failover in eight stopped the shard | The copy stays silent for 10 s to an hour after each refusal |
| A replaced replica kept its subscribers, and a spare accepted some. Neither received messages | They are disconnected or refused |
| A lagging node delivered a migrated slot's messages from its two shards out of order: 506 times, never for a fixed slot or on a proxy | The documentation no longer promises that order to a proxy's publisher |

These probes found nothing: an exact model of 16 hash and key commands with deadlines of 1 to 200 ms, rollbacks and `WATCH`,
through a proxy and migrations; the events of 42 commands beside Valkey; one `hexpired` for each of 24,000 hashes through 288 migrations and
72 crashes; backups during writes of bits, HyperLogLogs and field deadlines; the new commands at `maxmemory`; a cleanly stopped
disk that is used twice; three replaced members that meet; and concurrent drains.

Not checked on separate machines: backups, large values, monotonic clock faults, an upgrade, a new IP address, and the import budget.

## With the host agent

Checked at commit 151c4c6 by a language model that had written none of the code, except the three fixes
in [caveat-review.md](caveat-review.md#faults-found). No write was lost and no reply was wrong.

Three servers and one client were virtual machines of 4 cores, with a 3 ms round trip, and cost 2.6 core-hours.
Each server ran `slotkv-agent` with one node of each of four shards and a spare, a password and default
settings. The checks kept their default tolerances, and the check of listed keys' owners was on.

```sh
slotkv-bench onsale --keys 100000 --rate 40000 --short-hold-share 0.3 --slots 300-16383 --migrate-slots 40 --import-bytes ...
python3 -m checker record --rate 700 --transfers ...
```

| Run | On-sale operations | Migrations | Imports (rolled back) | History: writes | Reads | Slot moves |
|---|---|---|---|---|---|---|
| 1, 150 s | 5,998,224 | 263 | 263 (53) | 20,293 | 48,078 | 227 |
| 2, 95 s | 3,796,748 | 197 | 197 (40) | 11,349 | 26,823 | 171 |

`agent_sharing` was sampled each second. It was 1 on all 15 nodes in most samples between faults. The first
7 s of run 1 had 31,746 shared log writes, 52,237 shared messages and 17,862 held acknowledgements.

| Run | Fault of one machine, unless stated | Longest checkout stall, s |
|---|---|---|
| 1 | The agent is killed for 4 s; all agents for 2 s | under 0.1 |
| 1 | The agent is paused for 4 s | 0.10 |
| 1 | SIGKILL of its nodes, which the agent restarts | 0.17 |
| 1 | Power loss: during backups; while isolated from all; plain | 0.49; 0.60; 0.51 |
| 1 | Paused for 3 s; cut off outbound for 4 s | 0.62; 0.59 |
| 1 | `replace-node`; the same while the third member's machine is cut off | under 0.1; 0.12 |
| 1 | The wall clock steps an hour ahead and back, and the reverse on another machine | under 0.1 |
| 1, 2 | The link between two servers is broken for 5 to 6 s | under 0.1 |
| 2 | A disk of 20 operations/s; 3% packet loss with duplication and reordering | under 0.1 |
| 2 | Its packets are delayed by 100 ms | 0.48 |
| 1 | Power loss of all for 1 s | 5.0 |
| 2 | The same, and one shared log is deleted | 2.9 |
| 2 | The same while one machine is delayed; cut off. Another's disk is emptied | 5.5; 5.3 |
| 2 | The same with all agents paused, and again 1 s into the restart | 5.7 |

Primaries were not moved onto a machine before its fault, and roles were not sampled. So a stall under 0.2 s may
mean that the machine had only replicas. Loading a data directory took 1.5 s of the 5.0.

| Promise | Evidence |
|---|---|
| P1, P7: acknowledged writes survive | History and 2.4 million audit reads, through six power losses of all machines. After two, only one machine had the latest writes |
| P2: transactions are atomic, isolated and redirected as a whole | History, and 299,244 checkouts |
| P3, F1: no expired or unowned key | 937,239 checks of expired holds and 18,275 listed holds. Every slot's counter equaled a recount on every node |
| P4, F3: replicas read a growing prefix and refuse writes | 44,963 replica reads in the history, and 4.7 million by the generator |
| P5: an import is atomic | 460 imports with 2,237 reconnects, and the recorder's |
| P6: primaries are linearizable; a refusal applies nothing | History, with 12,970 refusals and 4,092 unknown outcomes |
| One wrong clock does not move expiry | History, within 25 ms |
| One fault stops writes for at most 2 s, and an agent's for 0.4 s | 0.62 and 0.10 s |
| Nodes rejoin by themselves | `cluster check`. One key in sixteen had the same string value and deadline on all three copies |
| A backup is one instant | A client wrote a rising number to four shards in turn. Each of eight restored backups had a prefix of those writes, with all that preceded its start. Seven ran back to back through a power loss and a broken link |
| Scans, import retries, the import budget (F2), memory limits | [Probes on one machine](caveat-review.md#inputs) |

**The checks can fail.** After a power loss of all machines under `--durability replicated`, the generator reported
232,978 lost writes, 104,331 backward reads and 11,629 partial imports, and the history 10,782 lost writes. The audit
and the backup check had no control.

Not checked: TLS, large values under faults, and monotonic clock faults on separate machines. The simulated power
loss keeps direct writes and tears no block, so it cannot show a missing sync after a direct write.

## Before the host agent

Checked at commit 2df0a55 by a language model that wrote none of the server. No write was lost, and no reply
was wrong outside two [documented limits](#limits-that-were-reproduced). One model and one run gave
[false reports](#faults-in-the-checks).

### Setup

Six virtual machines with 6 or 8 cores and a 2 ms round trip: three servers with one node of each of three
shards, and three clients. Clocks were set to the recorders' between runs, and drifted by up to 6 ms.
Servers had a password, a users file and default settings, except `--checkpoint-log-size 32mb` in run E.
All checks kept their default tolerances. The machines cost 23.6 core-hours. Their network runs through
tunnels on their own cores, and their speed varies between runs.

```sh
slotkv-bench onsale --keys 100000 --rate 50000 --replica-write-share 0.02 --short-hold-share 0.3 ...
python3 -m checker record --rate 1000 --transfers ...     # In D without --transfers.
```

Except in C and D, a second recorder compared replies with exact models. It was written for this check and is
not in the repository. Each modeled object has one writer, and about one write in five is preceded by a
transaction that fails at its last command.

| Model | Writes | A read must |
|---|---|---|
| Values | Lists of up to 20,000 items, strings of 8 KiB to 5 MiB, bulk writes to sets, hashes and sorted sets, and `COPY` followed by a change of either key; about 19 MiB/s | Have the checksum of its version, also if the client reads the reply 0.3 s late |
| Pipelines | Up to 40 reads, writes, renames and failing transactions on one string of about 16 to 512 KiB | Equal the string at its own position in the pipeline |
| Increments | Pipelines of 10 and of 10,000 `INCR` | Continue from the last acknowledged value |
| Listings | Keys that live 1 to 900 ms, in fixed and moving slots, and one key that names the slot's version | List exactly the live keys of one instant, with every write acknowledged before it, also on replicas. `KEYS` and `RANDOMKEY MATCH` must agree |
| Counts (A and B) | On a second cluster of two shards on the same machines: six mass expiries of 600,000 keys per shard within 8 ms, while single deadlines change and slots migrate | Give the exact `DBSIZE` and `COUNTKEYSINSLOT` of one instant, and sample a live key |
| `WATCH` | Three clients increment each counter | Confirm each value once |
| `CLUSTERSCAN` | 1,510 keys in fixed and moving slots | Return all of them |

### Runs

| Run | TLS | On-sale operations | History: writes | Reads | Value reads | Pipelined replies | Listings | Counts | Longest stall, s |
|---|---|---|---|---|---|---|---|---|---|
| A, 250 s | Yes | 12,273,680 | 29,956 | 71,754 | 28,238 | 95,915 | 38,227 | 88,748 | 7.7 |
| B, 235 s | No | 11,521,478 | 31,538 | 75,140 | 26,377 | 81,388 | 34,172 | 75,965 | 11.3 |
| C, 25 s | Yes | 1,249,796 | | | | | | | 0.03 |
| D, 70 s | No | 3,299,041 | 18,630 | 38,785 | | | | | 0.09 |
| E, 100 s | Yes | 1,919,458 | 10,380 | 24,480 | 10,101 | 36,994 | 16,806 | | 2.3 |
| F, 110 s | Yes | 5,245,484 | 12,868 | 30,270 | 13,515 | 40,812 | 12,303 | | 2.4 |
| G, 50 s | Yes | 2,298,948 | 6,741 | 16,041 | 5,781 | 17,288 | 9,108 | | 1.0 |

- In **A**, **B** and **E** the generator also ran 438 migrations and 438 imports, of which 85 rolled back.
- **C** offered imports of ten times a 64 MiB budget, with `--import-connections 2000`.
- **D** ran a rolling SIGTERM restart, `replace-node`, `add-shard`, a `rebalance` that was killed and repeated,
  and `backup` during `remove-shard`. Its history was checked with `--unrecorded-moves`.
- **E** offered 20,000 operations/s, with 16 faults at random times.
- **F** had two generators of 25,000 operations/s, of which one sent no writes to replicas.

After each run but C, an audit recounted every slot on every node, and compared the string value and deadline
of one key in sixteen across each shard's copies. The probes ran on clusters without load.

### Faults and stalls

Before most faults, the affected machine was made the primary of at least two shards. A reboot deletes the
marker files. A *slow* disk has 20 operations/s and 1 MiB/s, and a *congested* one 100 and 20 MiB/s. A machine
is *cut off* from the other servers, and *isolated* from the clients too.

| Run | Fault of one machine, unless stated | Longest checkout stall, s | Cause |
|---|---|---|---|
| B | SIGKILL of three primaries | 0.2 | |
| A | SIGKILL and 9 s down, while a second machine's clock is 200 ms behind | under 0.15 | |
| A, B, E | Paused for 1.5 to 7 s, nine times | 0.8 | |
| E | Power loss, three times | 0.6 | |
| A | Its packets are delayed by 200 ms, then power loss | 1.6 | 1 |
| A, B | Reboot with an old disk; an old and full one; a corrupt checkpoint, a corrupt log and an empty disk | 0.6; 0.5; 0.6 | |
| F | Destroyed; replaced by a machine with empty disks | 0.6; 1.5 | 2 |
| A, B | Cut off, in A after a certificate reload | 0.6 | |
| A | Cut off outbound; inbound; from one peer | 0.9; 0.6; 0.6 | |
| E, F, G | Isolated, ten times | 1.3 | 2 |
| F | The primaries are isolated, 5 s after a replica was | 2.4 | 3 |
| A | Packet loss, duplication and reordering | 0.2 | |
| A | Clock steps of an hour either way, with a restart | under 0.15 | |
| A | Slow disk of the primaries; the same, 3 s after all disks were congested | 1.0; 1.0 | 2 |
| B, F | The replicas' disk is limited to 12 MiB/s; slow | 1.1; 1.0 | 2 |
| B | SIGKILL of the other replicas, 4 s into that limit of 12 MiB/s | 8.7 | 3 |
| A | All disks are congested for 5 s | 3.1 | 4 |
| B | Only the primaries' event loops are blocked | 2.7 | 5 |
| B | 64 busy processes for 10 s | 2.3 | 6 |
| B | 200 busy processes on every server; then the primaries are also paused | 6.4; 11.3 | 6 |
| E | Power loss of all for 1 s, three times | 2.3 | 7 |
| A | Power loss of all for 3 s; the same with congested disks | 6.8; 7.7 | 7 |
| B | The same with two slow disks. The fast disk is emptied: the primaries'; the replicas' | 7.7; 6.7 | 7 |
| B | The same just after `BGSAVE`, and again 2 s into the restart | 8.2 | 7 |

The causes come from the servers' logs and, except in F, from each node's log position and match indexes,
sampled five times a second.

1. The stall spans both faults. The checkout was still unanswered at the power loss, 0.9 s after the delay began,
   and the new primary served 0.7 s later.
2. The generator sends 2% of its writes to a replica first. There they queue behind reads that wait up to 1 s for
   a lagging replica's barrier, or get no answer. In F, the generator without such writes saw 0.08, 0.12 and
   0.09 s where the other saw 1.0, 1.0 and 1.5 s. Primaries with a slow disk stalled checkouts for 0.6 s.
3. **The only remaining replica was behind, and nothing commits until it has caught up.** In B it lacked 3,500
   to 4,000 entries, its disk was slower than the writes, and commits resumed 0.7 s after the limit was lifted.
   No primary stepped down. This reproduces the [probable cause](lagging-replica.md#stepping-down-during-a-catch-up)
   of a 3.8 s stall in the previous check. In F, new primaries were elected after 0.5 s, and the two shards that
   stalled were those whose replica had passed no barrier since its own isolation. Why those replicas were so
   slow is unknown: G repeated the sequence twice, they caught up within about 2 s, and the stalls were 0.5 s.
4. The disks were slower than the log and the checkpoints. No primary changed, and the stall ended with the limit.
5. The watchdog sends busy signals for 2 s, and the election timeout follows.
6. The nodes got too little CPU time for the offered load, so the open loop's queue grew. The load alone caused no
   election. After the pause, the three new primaries served after 1.3, 2.0 and 4.2 s. The last exceeds the election
   timeout plus its 2 s extension, probably because slow round trips also raise the timeout, and a replica does
   not count the time in which it did not run.
7. The outage, 0.5 s to start the processes, and up to 3 s until the shard's last node has loaded its data
   directory. Slow disks add the time before the power loss.

### Promises

| Promise | Evidence |
|---|---|
| P1: an acknowledged write survives the loss of one node and its disk | History, models, and 10.8 million audit reads by the generator |
| No acknowledgement or reply precedes its two syncs, and coalesced replies keep their order | 41.5 million increments, through the two power losses that emptied the only fast disk |
| P2: transactions are atomic and isolated, and redirected as a whole | History, 61,580 rollbacks in the models, a probe with a migrating slot |
| P3, F1: no expired or unowned key is returned or counted, and none revives | History, 3.9 million checks of expired holds, listings, audits |
| A replica's listing has all that was committed before it; pattern indexes follow expiry, rollbacks and handoffs | Listings, with eleven patterns for the eight indexes |
| `DBSIZE` is exact through a mass expiry | Counts, through 257 handoffs. 1,547 were within 250 ms after an expiry, and 59 inside one |
| P4, F3: replicas read a growing prefix, refuse writes and keep the connection | History, models, probes. C: 6,578 of 6,578 writes refused, no read refused, no reconnect |
| P5: an import is atomic | History and generator |
| P5, F2: imports stay within the budget, and serving is not refused | C: peak 56 of 64 MiB, 755 reconnects, no failed operation, gauges 0 afterwards |
| P6: primaries are linearizable | History and models, including pauses, blocked event loops, overload, partitions and clock steps |
| P7: writes survive a power loss of all machines, also in reused files | Nine such losses. In A and B, at least 2,263 log segments and 274 checkpoint files reappeared under a new name |
| Large values of all five types survive rollback, failover, migration and power loss | Values. A probe compared a `COPY` of a million list items on all three nodes |
| Without TLS, a reply keeps a large string's value until it is sent | B: pipelines, and 5,791 strings overwritten before the client read them. A probe left 16 MB unread through `SETRANGE`, `APPEND`, `DEL`, expiry, `FLUSHALL`, migration and failover |
| Without TLS, concurrent large requests stay apart | B. A probe sent 166 values of 1 to 4 MiB on 16 connections, beside smaller ones |
| `WATCH` misses no write; `CLUSTERSCAN` misses no key | 24,064 increments; 461 iterations, 68 of them through a fault |
| One wrong clock does not move expiry, also with a member down | A, within 25 ms |
| A replica whose wall clock is 10 s behind returns no expired key when its round trip grows to 400 ms, or after a restart at that distance | Probe: 492 reads just after a deadline. A key with a distant deadline took 3 ms to read |
| A node rejoins by itself with an old, empty, corrupt or formerly full disk | `cluster check` and audits. With a full disk, three nodes began 30 snapshots, against 720 before the backoff |
| `recover` and `recreate` need `--fenced` behind a partition; a sole survivor reads and answers `NOREPLICAS` | Probe with two of three machines cut off |
| Discarded nodes that have been told serve nothing, also behind a partition | Five of them, restarted and then rebooted, refused every request. `recover` and `replace-node` refused them, and the latter accepted an emptied one |
| A script is a transaction, `pcall` catches no redirect, replicas run only its reads | 71,546 scripts in the history, probes |
| A script rolls back on an error or a limit, also in `MULTI`; libraries are read-only; `cmsgpack` and `struct` | Probes |
| `OOM` applies nothing and evicts nothing; `RANDOMKEY MATCH` is uniform | Probes |
| Reserved slots serve nothing until imported; `APPLY` and `COMMIT` are idempotent; `--keep-together` | Probes |
| TLS is required, resumes and reloads; client certificates; a wrong cluster secret or peer certificate is refused | Probes; the reload under load |
| Authentication, its timeout and connection limit; roles, also in scripts | Probes |
| No secret in logs, replies, the slow log or metrics; data files are private | Probes |
| `import --scan` and `--follow` copy a Valkey cluster; `--follow` refuses keys of an earlier import; a killed source publishes nothing | Probes, with 44,406 increments and a target failover |
| A repeated import fails and changes nothing, unless it has `--restart` or the target was emptied; `--replace`; `--skip-unsupported` | Probes, from a Valkey cluster and an RDB file |
| A backup taken while slots move restores into another size | D: 2,334,237 keys into two shards; one key of each slot and the modeled lists, strings and sets matched |
| Restarts and topology changes lose nothing; a killed `rebalance` finishes when repeated | D: history, audit |
| redis-py works over TLS through failovers | Probe |

With failovers, the generator counted 272 accepted writes on nodes that it took for replicas. It cannot tell those
from writes to a newly promoted primary. C, without failovers, had none.

### Limits that were reproduced

- A replica whose wall clock was 10 s behind, restarted at a round trip of 80 ms, returned keys up to 38 ms after
  their deadline: 44 of 325 reads exceeded the 25 ms tolerance. That is the one-way delay, as
  the guarantees said then. With a correct clock it returned none.
- The three nodes of a recreated shard, first restarted behind a partition, served reads and acknowledged writes,
  as [operations.md](../docs/operating/disaster-recovery.md#discarded-nodes) warns. They stopped within 0.8 s after it healed.

### The checks can fail

| Control | Reported |
|---|---|
| Power loss of all machines under `--durability replicated` | Generator: 120,550 violations. History: 971 lost writes. Models: 18 lost writes, 2,221 stale reads. A lost handoff left 300 slots unserved, which `cluster check` reported |
| Replicas acknowledge before they write, with the first of B's power losses | Generator: 31,815 violations. History: 3,296 lost writes. Models: 26 lost writes, and all eight pipelined counters |
| A write in place changes an unsent reply (one machine, cb7af14) | 117 of 190 pipelines, 28 values, and the `SETRANGE` probe |
| A replica takes a growing delay for a slowed primary | 214 expired keys in 326 reads |
| One corrupted record for each kind of violation in the models | All 27 kinds |
| The requests for discarded nodes, sent to a member | All served |

Most probes of a refusal also send a request that must succeed. The audit had no control. The clock tolerance
limits detection near a deadline: in an earlier trial, a `DBSIZE` that is too high by one passed in 2,140 of 23,329
replica records, and a seeded fault of the expiry forecast gave one wrong `DBSIZE` in two mass expiries.

### Faults in the checks

- **The replica model gave 3,116 false reports in A and B**, all during commits of 37 ms or more. It required one
  instant that is at most 25 ms before the request, and not after the next write. None exists while that write is
  executed but uncommitted for longer, although P4 lets a replica omit it. In that case the reply must now be exact
  at both instants, and the write must have been unacknowledged. The same records then have no violation. A second
  language model approved the change, recomputed A's records without any tolerance, and found that the model
  detects all of 794 mutations of the affected records.
- The first attempt at F gave both generators the same `--start-at`, and so the same run ID and keys. Each reported
  the other's writes, from the first 0.1 s on. Its history, models and audit had no violation. F is the repetition.
- In rehearsals on one machine, the generator migrated a slot that the listings take as fixed, and an audit
  began while the recorder was still writing. Both were corrected before the runs.

#### In earlier checks

- The history recorder waited until its two shards ran no migration at all, then stopped without recording its
  own. That gave nine false `unowned_key_listed` reports. It now ignores other slots.
- Filling a disk made no write fail, presumably because the node reused its files. It is now combined with an old disk.
- The models first took a replica's `PTTL` as the instant of its read, but it counts from the replica's estimate of
  the present. A second language model found the replacement weaker than P4. It missed a seeded server whose
  replicas read at their estimate, on which the rules below report 15 violations.

| Accepted by the weaker model | The models now require |
|---|---|
| A replica hides a key at one version, although the next version renewed it before its deadline | The reply is exact at or before the instant of the next write |
| A connection omits a key, and lists it again within the clock tolerance | The instant never decreases on a connection |
| A primary lists a key up to 25 ms past its deadline on a `READONLY` connection | The transaction includes `ROLE`, and a primary is exact at its own `PTTL` |

### Not checked

- Torn blocks and a physical power loss. The simulated one drops unsynced buffered writes, but keeps direct
  writes, and any sync saves all renames. So it cannot show a missing sync after either.
- A failing log write on a primary under load ran only on one machine, at an earlier commit.
- P1 to P6 under `--durability replicated`.
- F1 to F3 at full size, 360 nodes, the performance figures and the bounds on resident memory.
- The repair of a lost handoff, an interrupted import or cut-over, RDB files from Redis, and over 1,000 imports.
- The removal of reused files on an idle node, the time limit inside `cjson.decode`, and third-party clients
  other than redis-py.

## The fault scenarios and their results

Each scenario in `tests/faults` runs the recorder and `slotkv-bench onsale` together. Afterward,
both must report no violation, every slot must have one owner, the transfer gauges must be zero,
each node's slot counters must equal a recount, and a shard's three copies must be equal.

| Scenario | Full size |
|---|---|
| Each of 12 faults of one node, during transfers. Before a kill, the peers are made to lag by 150 and 300 ms | 9 times, at 50,000 operations/s |
| Random overlapping faults in two shards, in both durability modes | 20 pairs |
| Proxies are paused and killed and lose links, during transfers and a fault of a primary or a replica | Each of the 12 faults |
| Cross-shard checkouts with zero, one or two hot keys, while proxies are paused and killed, slots move and a primary fails | Each of the 12 faults twice |
| A proxy, the deciding primary, a participant or every node dies while a transaction is prepared | Once each |
| Proxies are killed twice a second under cross-shard transactions; no heap may grow by 4 MiB in the second half | 1,000,000 transactions |
| Every node reboots | 6 times |
| Two hosts of a shard lose power, and either returns with an old disk; everything restarts without a host or zone; a zone is lost, and two more processes crash or the shards repair and move back | Once each |
| Shared servers: one or all agents are killed or paused; a server is paused; one or all hosts lose power | 6 times each, at 25,000 operations/s |
| A random shared server is killed at a random time | 100 times |
| A common log is full, stalled, old, empty or corrupt; directories are old or empty beside a current one; a node is disabled, or starts elsewhere after a crash; scripts stall a loop | Once each |
| One node's clock steps by an hour either way, and the node restarts with it | Primary and replica |
| Clients that never read, huge `MULTI` queues, `maxmemory`, no free descriptors | 900 clients, 10 GB queued |
| F1: checkouts with `RANDOMKEY` or `SCAN` and short holds, while 300 slots move | 540,000 operations/s offered, one in ten a checkout |
| F2: flapping and half-open import sources against a 64 MiB budget | 2,000 connections for 10 minutes |
| F3: replica reads and read-only transactions, with writes mixed in | 1,100,000 operations/s |

Figures from the full-size scenarios on a shared 32-core virtual machine:

| Scenario | Result |
|---|---|
| F1 | 539,000 operations/s, beside the recorder's `KEYS` and `RANDOMKEY MATCH`; no violation; longest stall 127 ms |
| F2 | At most 59 MiB of import memory on any node; peak RSS 199 MiB with `maxmemory` at 256 MiB; no serving operation failed |
| F3 | 34.8 million operations at 1.1 million/s; no replica read refused, no replica write accepted, no reconnect |
| 900 clients that never read; 10 GB of `MULTI` queues | Peak RSS 46 and 157 MiB, with each client buffer limit at 32 MiB |

## Summary of the runs of builds b96230b and 9da8ea2

An independent check compares what clients send and receive with the promises of these pages.
promise-check.md lists each promise, each fault and what was not checked.
scale.md has faults at full size.

Eight shards of builds b96230b and 9da8ea2 ran under agents on six virtual machines of 4 cores in three zones, beside spare
hosts, at a round trip of 2 ms and with a repair delay of 12 s. Two of three runs used TLS. Another machine ran the recorders and
open-loop on-sales of 40,000 operations/s, half through proxies, with migrations and imports. A power
loss killed the processes and dropped their markers and unsynced buffered writes. It kept direct writes and
tore no block. Most faults ran once, not all of them hit a checkout, and the machines' speed varies.
Those builds had the `election-timeout-ms` of 0.2.0 (180). At the present 300, the failover of a silent primary takes about 120 ms longer.

| Fault of one machine, unless stated | Longest checkout stall |
|---|---|
| None; drain, rolling restart, new ports, a killed agent, clock steps of an hour | 0.1 s |
| Power loss, also of a zone; pause; destruction and automatic repair | 0.3 s |
| Partition, also of a zone (through the proxy of 241cba2) | 0.3 to 0.5 s |
| Packets delayed by 100 ms, 20% packet loss, a slow disk | 0.7 s |
| A clean reboot while a peer is cut off | 1.0 s |
| Power loss of all machines, also with the loss of one disk or log | 4.9 s, including 1 s without power |

There was no violation in 19.8 million on-sale operations, in the 93,690 writes and 231,884 reads of the history, or in 105,068 reads
of field TTLs, bitmaps and HyperLogLogs. None of 1.3 million messages and events was uncommitted or repeated. As a control, a power
loss of all machines under `--durability replicated` made all checkers report lost writes.

## Before 0.4.0, on commit 038c3a65

A language model that wrote none of the code checked P1 to P7, cross-shard strict serializability, blocking pops, streams, tracking,
subscribers and backups. Six network namespaces in three zones of one loaded machine ran three shards, beside two proxies.
The recorder is not in the repository. Reboots removed markers but dropped no unsynced write, so P7 is only partly checked.

| Run of 80 s | Faults | Operations |
|---|---|---|
| Processes, links, disks, clocks | 49 | 622,278 |
| The same without clocks, with 4 backups | 60 | 581,695 |
| Overlapping host and zone faults, old disks | 7 sequences | 458,497 |

**There was no violation**, also in 32,633 further multi-key transactions. The runs had 502 migrations and 118 imports from Valkey.
Shards resumed within 1.1 s where promised. Longer runs on f945af62 and d06f8a68 (5.4 million operations, 28 sequences) had no violation either.

Sixteen earlier runs (11.6 million operations, 177 sequences) lost no write. Two sequences needed `cluster recover`, and some unanswered
pops lost their elements, both as documented. The runs found two bugs:

- A subscriber paused for 32 s received a migrated slot's messages out of order, because a shard kept only 32 superseded
  dependencies. 812b7d4e [fixes that](bugs/lost-message-dependencies.md).
- `add-spare` accepts an emptied voter, which is a [known issue](../README.md#known-issues).

The checker detected all 19 corruptions of a record, and 298 lost writes when a seeded bug let one of two witnesses vouch.
The suspension tests detect that bug. `random_faults_test` does not, and misses vouching without any witness both before and after its change.
