# Detailed release notes

These notes list every change and fix from 0.1.0 until shortly before 0.4.0. The [changelog](../CHANGELOG.md) has the upgrade steps
and the changes that affect users.

## 0.4.0

The disk format and the peer protocol have version 4.

### Upgrading

**An upgraded data directory cannot be downgraded**, so back up first.

| From | Steps |
|---|---|
| 0.3.0 | Let `slotkv cluster check` pass, which needs any interrupted `add-shard` finished. Install the programs, and run `slotkv cluster restart` while the cluster serves. Restart the proxies before or after it |
| 0.2.0 or 0.1.1 | Upgrade to 0.3.0 first. Or let migrations end and `slotkv cluster check` pass, stop every node, agent and proxy, install the programs, and start them all |

A shard has finished once `CLUSTER NODESTATE` reports `shard_format_version` 4 on its primary, which needs every
member, so replace a dead one. Until then it refuses migrations, imports, `add-shard`, `remove-shard` and the
new formats, and pub/sub is limited. A running migration can roll back, and must then be repeated.

`cluster restart` omits nodes that are neither members nor running spares, so restart those before you use them.
Upgrade `slotkv` wherever it runs, because the `backup` of 0.3.0 times out once the cluster has a stream.

### Transactions across shards

- Through a proxy, transactions, multi-key commands and scripts are atomic over any shards instead of getting `CROSSSLOT`.
  `examples/cross_shard_checkout.py` is now one transaction, and takes the address of a proxy.

### Shared servers

- The agent runs about six nodes in each server process, with one event loop, one log and one link to each peer server.
  A cluster of 0.3.0 converts during `cluster restart`. `--servers N` sets the count, and as many servers as nodes keep one process for each.
- The busy event loop of a server or proxy stays on one core, unless it has to share that core.
- **A server's nodes share its faults.** A slow command delays all of them, and a stalled log fails over all of its primaries.
- **`PORT/slotkv.pid` names the shared process.** Create `PORT/disabled` to stop one node. `CLUSTER RESTART` restarts only its node, so add
  `SERVER`, or use this release's `slotkv`, to load a new program.
- After a crash, the agent's directory holds all entries since the last checkpoints: keep and restore it with the data directories.
  A clean stop and the first start copy entries, and need free space for them.
- `agent-port`, `agent-proxy-port` and the proxy's `--use-agents` have no effect. `INFO agent`, `proxy_agent_sends` and all agent metrics except
  `slotkv_agent_attached` are gone. A node reports an equal share of its server's CPU time and resident memory.
- A node writes its checkpoint early, and keeps no files for reuse, while its disk fills.
- Default memory limits shrink to fit a cgroup. Set `maxmemory` to keep 4gb.
- `host-transfer-rate` applies to each busy server with several nodes, and counts a received byte three times. Raise it to finish sooner.
- The TLS handshakes of clients run on threads and have their own timeout of 10 s, after which `auth-timeout-ms` starts.

### Proxy

- Identical reads of a large, hot value share one request, which a node's statistics count once.
- `--metrics-port` serves metrics and health checks.
- A migration delays pipelines only in the 20 ms before its handoff, and no longer throughout its copy.

### Overload

- Nodes and proxies shed late reads and writes with `OVERLOADED`, which keeps transactions fast. Only clients that send
  `CLIENT CAPA overload` get that error, unless `shed-all-clients` is set.
- `slotkv-bench onsale --opening-minute` adds a ramp, hot hash tags, a seat map and an overload.

### Hot keys

- `HOTKEYS`, `CLUSTER SLOT-STATS` and `slotkv top` name keys and slots by CPU time and bytes.
- **Hot slots that together saturate an event loop migrate by themselves**, unless requests have spanned them.
  `spread-hot-slots no` turns that off. Hot primaries and replicas get their own servers.
- `cluster rebalance --by load` moves hot slots apart, and leaves the cold slots beside them.

### Second faults

- A shard resumes by itself after a reboot beside a dead node, if the cluster has a fourth host.
  **In return, some shards wait after overlapping outages of two zones**, where 0.3.0 served. Run `cluster check` between the restarts of zones.
- Five voters recover with four running. Shards repair out of a lost zone, and move back.
- Below `min-free-disk-space` (64mb) plus the room for a checkpoint, writes that add data get `OOM`. A member with almost no space receives no entries while its shard can do without it, and `cluster status` names its host.
- A write through a proxy gets its real reply after a failover instead of `UNKNOWN`, and is applied once.
- `cluster recover` serves the newest surviving copy of each slot, and continues after a survivor restarts.
- A copy of a disk from the time of a failed log write no longer passes for the current disk.

### Migrations

- `CLUSTER SETSLOT ... MIGRATING` runs the whole migration and answers once the target serves, so plain `valkey-cli --cluster reshard` and
  `rebalance` work. `IMPORTING` only validates, and `NODE` only checks the owner. **`STABLE` cannot undo an answered `MIGRATING`:** migrate the slot back.
- Writes that outrun a migration wait 100 ms each, and the job fails if they still do. Buffered chunks count toward `import-budget`.

### Recovery and founding

- New: `slotkv cluster recover` restores all shards at once, and adds spares.
- A migration's source retains the keys until the target has activated them.
- A recovered shard serves only after `cluster recover` or `shard recover` has reached every shard. Run one of them after a raw
  `CLUSTER RECOVER`, after another shard has returned, and after upgrading a shard that still waited for others or was last recovered before 0.3.0.
- `--skip-other-shards` replaces `CLUSTER RECOVER SKIPSHARDS`, and `--accept-data-loss` replaces `SETSLOT NODE` for a lost slot.
- `cluster create` and `add-shard` never force a recovery, and need nodes of this release.
- `remove-shard` marks its shard, which then refuses slots. After an interrupted run, repeat it or add `--cancel`.
- A spare no longer takes the identity of a member that had its address.

### Repeated imports

- `slotkv import` fails if the target has a key of the source. Add `--merge` to keep the target's keys, as before, or `--replace`.
- A run that meets an earlier one in its slots, of any source, needs `--resume` or `--restart`. Finish imports before upgrading:
  those of 0.3.0 cannot be resumed. On an upgraded shard that has received a migration, or was imported into and flushed, the first import needs `--restart`.
- Concurrent `--merge` runs of different sources all succeed. Of other concurrent runs, one does.
- `IMPORT RECORDS`, `SETRECORDS` and `COMMIT ... RUN` replace `IMPORT ORIGINS` and `COMMIT ... ORIGIN`, so `slotkv import` of 0.3.0 times out.

### Import sources

- `--follow` needs `--allow-volatile-fence` for a source whose fence a restart would end.
- The fence refuses writes in flight at once, and `--pause-seconds` applies only with `--no-fence`, which also pauses replicas.
- An unreachable replica or Sentinel needs `--confirm-primary`. Under Sentinel, a replica's earlier reconnection no longer does.
- New: Redis 8.10 and 8.12, Valkey 9.2, `--database`, `--match` and `--from HOST:PORT`. A URL that ends in `/0` now omits the other databases.
- An append-only file's `HSET` of one field with a TTL is unsupported from every version: run `BGREWRITEAOF` first.
- All programs read integer flags as decimal (`010` is 10, and `0x10` is refused), and brackets in a list flag's value as text.

### Messages

- A subscriber receives each shard's messages without a gap, or is closed. `PUBLISH` is now a logged write: it waits
  for a commit, needs a quorum and can get `UNKNOWN`.
- A proxy's `PUBLISH`, `PUBSUB` and `INFO keyspace` cover the cluster.
- `pubsub_forwarded_messages` and `pubsub_dropped_messages` are gone, with the latter's metric. `max-message-history` is new.
- **Subscribers are unavailable during the upgrade**, while publishing continues. Upgraded programs refuse or close subscribers until all shards and the
  subscriber's proxy are upgraded. One on a node of 0.3.0 can miss messages until that node restarts, so each must read the state again when it
  resubscribes. An upgraded replica answers `PUBLISH` with `MOVED` while its primary runs 0.3.0.

### Commands

- New: `BLPOP`, `BRPOP`, `BLMOVE`, `BRPOPLPUSH`, `BLMPOP`, `BZPOPMIN`, `BZPOPMAX`, `BZMPOP`, `SORT`, `SORT_RO`, `OBJECT`,
  `CLIENT UNBLOCK`, `PAUSE`, `UNPAUSE`, `REPLY` and `NO-EVICT`, and the setting `timeout`.
- The transaction guard fails a transaction that a library has resent without its `WATCH`.
  Add it to the users files once all nodes and proxies are upgraded, because 0.3.0 refuses such a file.

### Tracking, functions and scripts

- New: client tracking, the geospatial commands, `FUNCTION`, `FCALL` and `FCALL_RO`, and more of the `INFO` fields that
  redis_exporter reads. Backups and imports include function libraries, and a change of one at the source stops `import --follow`.
- `SCRIPT LOAD` and `SCRIPT FLUSH` on any node affect the whole cluster and survive restarts. **Loading a new script takes about 2 ms**, and up to 1 s
  while a shard is down, so send generated scripts with `EVAL`. During the upgrade, a new proxy's load reaches only that proxy and one node.

### Streams

- Streams and consumer groups have all commands of Valkey 9.1, once their shard has format version 4. They no longer stop an import,
  and `--skip-unsupported` no longer omits them. A backup or `DUMP` that holds one has RDB version 11.

### Server

- `make build` and the package use profile-guided optimization, which replaces `SLOTKV_LTO`. `make build-quick` is the shorter build.
- On slow links, a primary admits only about 500 ms of uncommitted writes. Under input pressure, a sender of under 256 KiB/s that blocks other requests is closed.
- A stricter `MinProtocol` or `CipherString` in `openssl.cnf` now applies.
- A node and an agent restart on a full disk, and the node answers the recoveries of the other members. At exit, a PID file is renamed to `NAME.tmp` instead of being deleted.
- While no node serves, commands that need the current map wait for it, up to `--timeout`.
- The alerts for slow commits and log syncs fire above 16 ms, which is a bucket bound.

## 0.3.0

The disk format and the peer protocol have version 3.

### Upgrading

A cluster of 0.2.0 or 0.1.1 upgrades while it serves. From 0.1.1, follow the steps of 0.2.0 with the programs of
this version. **An upgraded data directory cannot be downgraded:** 0.2.0 refuses it, and cannot join a shard once all its
members are upgraded.

1. Check the changed behaviour below, and back up.
2. Install the new programs. Restart the spares first, and then one machine at a time, as in
   agent.md. Wait for `slotkv cluster check --timeout 600` after each. Also restart an agent's
   nodes that are neither members nor spares: imported slots cannot move to a shard that is made of older nodes.
3. Check that `CLUSTER NODESTATE` reports `shard_format_version` 3 on every primary. Each shard raises it by itself.
   Fixes that need the new format apply from then on. A shard that has ever had a forced recovery then refuses requests until it has
   reached a primary of every other shard once, or gets `--skip-other-shards`.
4. Restart the proxies with the new program. It also works with nodes of 0.2.0, so do this step first to end
   the proxy's loss of `WATCH` sooner.

### Changed

The on-sale takes about 10% more server CPU time than in 0.2.0, also through proxies.

Availability and repairs:

- `election-timeout-ms` defaults to 300 instead of 180, so the failover of a silent primary takes about 120 ms longer.
- A shard whose members have all restarted waits for over half of the other shards, or for 16, instead of one. So with three shards,
  a machine that does not return from a power loss stops all of them until `slotkv shard recover`, which loses nothing.
- A shard that loses a disk while another member reboots, or while both others restart, waits for `shard recover`, which then
  loses nothing.
- A shard in which one member has a new address while another has rebooted or moved too waits for
  `rejoin-seed`, which now asserts that no member runs at a former address.
- Two members whose wall clocks are over 80 ms apart, instead of 500 ms, wait for the third, unless they can tell which is wrong.
  Keep wall clocks within 50 ms of each other.
- After a restart, or a pause of over `replica-read-timeout-ms`, a replica serves no read until a round trip has proven its lag.
- A replica that has not heard its primary for about 0.2 s, as during a failover or a slow command, asks it before it answers `TIME` or a remaining
  time to live. If it is cut off, they get `CLUSTERDOWN` after 1 s. They used to depend on its own clock. `PEXPIRETIME` does not wait.
- `shard recreate` always needs `--fenced`, and `shard recover` needs it unless a quorum of members answers. Add the flag to
  runbooks, after a step that makes sure that the other members' processes have ended.
- `shard recreate` refuses if no surviving shard owns a slot: create a new cluster instead. The new shard serves only once it has
  reached every other shard that is not lost.
- Slots migrate to an added shard only once all members of one older shard have stored its addition. With
  one shard, or a dead host that all shards share, first start or replace a dead member. Its recovery could give those slots two owners.
  For the same reason, `add-shard` refuses while a member of a reachable shard of format version 1 or 2 is not serving.
- `shard recover` refuses a node if another voter has a newer log and is migrating slots, and names that voter. The recovery could delete those slots.
  For the same reason, it refuses a migrating node of an earlier release until that node is restarted with this one.
  The new members of a sole survivor then need this release too.
- After `shard recover`, that shard's reads, writes, backups and migrations fail until it has reached a primary of every other shard.
  It also waits for each shard of 0.2.0 until a majority of that shard's voters are serving.
  `--skip-other-shards` lets it serve earlier.

Imports:

- Importing the files of several cluster nodes needs `--stable-slots`. They lack the keys that moved
  between their saves, and cannot show that.
- A repeated import needs `--restart` if the source has restarted, if a file at the same path has
  changed, if only `--to-shard`, `--replace` or an earlier `--follow` differs, or if the earlier run's keys were replaced by another import or deleted other than by
  `FLUSHALL`. Files and pipes with equal content are the same source, and are read before a run can skip or refuse their slots.
- `--replace` needs `--restart` for slots with keys in which any earlier import has published keys, unless it resumes that import.
  Once a shard has been removed or has committed 1,000 imports, that applies to every slot with keys.
- Concurrent imports with keys in the same slots fail if one has `--replace`, or `--follow` without
  `--merge`. A resumed import also reads the source's finished slots, and needs `EXISTS` and `CLUSTER GETKEYSINSLOT` on the target.
  If one of them has been emptied, it needs `--slots` or `--restart`.
- An append-only file needs `BGREWRITEAOF` if an `HSET` that removes a field's TTL may have been an `HINCRBYFLOAT`.
  `--follow` fetches such hashes during the pause.
- Of a server and an RDB or append-only file at the path to which it writes, the second to be imported needs `--restart`. It used to revive deleted keys.
- An import without `--follow` or `--scan` fails if a background save of the source makes no progress within `--timeout`.
- `slotkv import` of 0.2.0 cannot publish slots that this release has imported.
- Slots that 0.2.0 has imported need `--restart` for any other source or options. Once a shard has been removed or has committed
  1,000 imports, so do slots that were imported and flushed, or that another loader has imported, and until the upgrade has finished, all slots with keys.
- If the job history is incomplete in that way and still lists a commit of 0.1.1, every new import needs `--restart`.
- `--follow` needs `--confirm-primary` if a standalone source or one of its replicas has served more synchronizations than it has replicas,
  as after a planned failover or a replica's reconnection.
- An import needs `--allow-incomplete` if a replica of an imported shard of a cluster does not answer, since it may have been promoted.
  Each silent replica delays it by about 10 s.
- After an interrupted `--restart`, its remaining slots need `--restart --slots` if they have keys. The files of a cluster's node count as that cluster's source.
- `--follow` fails if a node of the source, or a replica that an earlier run has seen, does not answer, unless `--allow-incomplete`
  is given. After a failed cut-over, the source's pause lasts another 5 s.

Clients and the proxy:

- One transaction can queue seven eighths of `max-transaction-memory`. The rest is for small ones, which used to exceed the limit.
- A proxy closes the connections of a password that its files no longer have. They used to continue with the user's other password.
- A proxy closes its subscribers if they may have missed a message or would get one out of order.
  A slow command on a primary can cause that.
- Update copies of `examples/cross_shard_checkout.py`: a repeated checkout now names its attempt. It could buy the cart's next selection.
- Through a proxy, `CONFIG SET` and `SCRIPT FLUSH` wait for every member that its primary does not report as down, and otherwise get `UNKNOWN`.
- Through a proxy with several shards, `RANDOMKEY` in a transaction or script without a key gets `CROSSSLOT`. Send it alone.
- A proxy answers `TRYAGAIN` (not applied) rather than reorder a pipeline around a migration of which it has not heard in time.
  If only reads follow the redirected request, it repeats them instead.
- A proxy connection's `PUBLISH`, or script without keys that may publish, waits for the shard of its earlier messages, and gets `CLUSTERDOWN` while that is down. It used to take
  another shard after 30 ms of silence, which reordered messages.
- A removed shard's nodes refuse `PUBLISH`. Around `remove-shard`, subscribers get other shards' messages about 250 ms late, so that those of a
  proxy connection keep their order.
- Replacing the cluster secret closes only the links of peers that lack the new one, and a replication link 2 s later than before.
  Closing all deposed primaries and lost messages.
- Through a proxy, a partial `FLUSHALL` answers `UNKNOWN`, the first replica read after `UNKNOWN` goes to the primary,
  concurrent `KEYS` run in turn, and `SCRIPT EXISTS` denies a script that this proxy has not seen.

### Fixed

Proxy:

- A refused `SCRIPT FLUSH` emptied the proxy's script cache. An error after that flush is now `UNKNOWN`.
- `CONFIG SET` and `SCRIPT FLUSH` could succeed after reaching only some nodes. A pipelined `PUBLISH` could overtake `SUBSCRIBE`.
- `SCAN`, `KEYS`, `DBSIZE`, `RANDOMKEY` and `FLUSHALL` silently ended a `WATCH`. A refused `WATCH` broke later transactions.
- Writes that had got `UNKNOWN` could run after later ones, following a partition or a failback.
- A migration could reorder a connection's writes and messages, make it read older state than it had written, or make
  `FLUSHALL` empty a shard twice.
- `SCAN` could miss keys of a migrating slot, or fail while one replica was cut off. `RANDOMKEY`, `CLUSTER COUNTKEYSINSLOT` and
  `GETKEYSINSLOT` could overlook keys.
- Under memory pressure, an applied write could get an error. Concurrent `KEYS` exceeded `max-output-memory`.
- `WAIT` failed in a failover, and ignored a written slot's new shard. `EVALSHA` could get a needless `NOSCRIPT`.
- A shard without a quorum delayed a connection by 1 s for each request. A further fault during the outage can still add one wait of 2.5 s.
- After a restart of all nodes and the proxy, `DBSIZE`, `KEYS`, `RANDOMKEY` and `FLUSHALL` could omit migrated slots. They now wait.
- A script that calls a keyspace-wide command could get a false `CROSSSLOT` during migrations.
- Large requests that waited for one shard delayed those for others, and were closed as stalled.
- `SCRIPT LOAD` of a script that the proxy had seen reached only one node, and any other skipped busy or silent nodes. Each call now goes to all connected nodes.
- After an agent's restart, a node could send a link's output to another connection of `--agent-proxy-port`.
- A read whose attempts all failed was resent for ever, and pipelined requests waited for `--retry-timeout-ms` in turn. They now time
  out together. A cut-off node could keep the map outdated, so a proxy reloads it every second while requests time out.
- One slow replica read could run on all members, and stop the shard's writes. The proxy's own replies had no size limit.
- Received requests were dropped if their client closed without reading.
- `WAIT` inside a transaction ignored the connection's writes on other shards, and now gets `CROSSSLOT` if there are any.
- After a long request, such as `WAIT`, an ordinary failover could give all clients `CLUSTERDOWN` at once.

Imports and migrations:

- A migration failed if a string took over 80% of the free import budget, or if one element needed over 10 s on its link. Temporary bitmaps could
  take its target beyond `maxmemory`.
- Small writes to values of up to 8 KiB could use up the import budget of a migration's target. From format version 3, it stages a chunk in parts.
- Many pipelined writers could make a migration fail, or an import end as idle. Concurrent handoffs after many imports stalled their source,
  and now run in turn.
- A younger migration could roll back a committing import, and two of each could wait for each other for ever. A committing import
  that waits for its slots beside a queued migration now rolls back after `import-idle-timeout-ms`.
- `IMPORT COMMIT` announced all expired keys at once, which closed subscribers. It now leaves them to the paced expiry, or
  in rare cases waits for it.
- Clients that created and deleted large bitmaps kept a migration from finishing. They now wait like other heavy writers.
- An import published half of a transaction that a crash had left in an append-only file. Around an expired hash field, it could lose a
  write or a key's TTL, revive the field, or stop at `RENAME`. `--follow` now fetches such a hash, and a file's is unsupported.
- `slotkv import` skipped slots as finished after `FLUSHALL` or `shard recreate` had emptied them. It imported finished slots again
  after a source replica's failure, `--restart` of other slots, or `remove-shard`, from a pipe or a rewritten file, and in overlapping runs.
  It skipped slots that another import had overwritten. A slow run overwrote or revived keys after a later import had published them.
- `--follow` and append-only files lost a field's TTL after `HINCRBYFLOAT` on early releases of Redis 7.4, Redis 8.0 and Valkey 9.0.
- An import from a source with disk-based replication could receive the snapshot of an earlier save, without the writes since then.
  It now waits for a running save.
- An import without `--follow` read a source primary that had been replaced behind a partition.
- An import without `--to-shard` could move slots back to a shard that they had just left, and so fail `remove-shard`.
- `--follow` failed for a source command whose named elements, as in `SADD`, made over 256 MiB of changes. It now fetches the keys during the pause.
- `--follow` succeeded although the source had failed over or was moving slots to a new primary, and a failing run lifted the
  fence of another.
- Sources that retried after `IMPORTFULL` exceeded the import budget and `maxmemory`.
- Import sources could take the connections and the input memory of serving clients. They now have
  their own shares, beyond which they are closed with `IMPORTFULL`.
- Imports with many different slot sets left unbounded records, and a later migration aborted each primary of the shard.
- An import could apply twice after a migration, if `IMPORT FORGET` had run or 0.1.1 had committed it.
- With `REPLACE` or `--replace`, an expired imported key deleted the live key of that name.
- A commit that could never fit waited beside another open import, and blocked incoming migrations.
- Stalled sources of one import could keep another import's `COMMIT` unread until its job timed out.
- An abandoned `CLUSTER SETSLOT ... MIGRATING` stopped its slot's writes for ever. **The job now rolls back unless `NODE` follows
  within 30 s.**
- The rollback or commit of hundreds of import jobs blocked all members of a shard for up to minutes.
- Two overlapping backups both failed. One now waits for the other.

Membership and repairs:

- A repeated `cluster create` resumes a founding only if its founder has never been elected. Otherwise it needs `shard recover`.
  A repeated `add-shard` also resumes one in which a second member has a log, unless the founder reports lost data. Its timeout says why the founder waits.
- A member and a copy of its directory could both vote: at the same address, or if two members were copied at once. A refused copy
  could stop its shard during a failover.
- With `--durability replicated`, a power loss after a migration left a slot with two owners or none. Migrations, imports and
  membership changes now sync in that mode too.
- A repair could choose a spare with a wrong clock or an earlier format version, and a recovery without a primary flooded a slow link.
- A power loss at the start of `add-shard` stopped the existing shards, and the repeated `add-shard` or `create` failed.
- After a power loss, a member that had just joined said that it was replaced.
- `shard recover` did nothing on a primary that had just lost its quorum.
- A moved member never found a primary that had joined or become a voter in its absence. `rejoin-seed` did not join shards that were serving.
- A failed `shard recreate` could leave a serving shard fenced, so that its next restart needed an operator.
- A deleted data directory was not reported, and `cluster restart` failed if a node closed a connection.
- An emptied node could help former or discarded members to serve an outdated shard.
- Concurrent `create` or `add-shard` commands left two clusters, or shards that did not exist. Concurrent `shard recreate` commands
  left the new shard fenced. Each now waits for the other, even if that has stalled.
- A shard that `add-shard` had only planned could not be removed, and blocked rebalancing. `remove-shard --fenced` removes it, with the new
  `CLUSTER CANCELSHARD`. While a recovered shard awaits it, that needs `shard recover --skip-other-shards` first.
- `remove-shard` timed out if a slot moved to the shard meanwhile. Concurrent removals drained into each other's shard; now one waits for the other.
- Every repetition of `create` or `add-shard` timed out if two new nodes had restarted before the third reached them.
- `rebalance` could crash while another command removed a shard.
- `create` and `add-shard` could not be repeated after a new shard's first primary had lost its disk. They now restart its empty members after 2 s.
- A restore gathered most slot groups on one shard, where they might not fit, and `--dry-run` ignored that. A resumed one could omit groups.
- A backup timed out while it copied shards again after a failover. `cluster restart` and `undrain` timed out beside a transfer or a backup.
- A restore accepted files from different backups. The manifest now has a `checksum` for each file, which earlier releases ignore.
- `backup`, `import` and other commands used a node of another shard or cluster at a primary's former address. They now ask for its shard first.
- `cluster restart` skipped nodes because of a long-past interrupted run. It now resumes only within an hour. `--host` accepts `[IPV6]:PORT`.
- A spare was removed if a member moved to its former address.
- Overlapping `replace-node` commands could leave two voters. A spare discarded itself when it joined a shard after `shard recover`.
- A superseded `replace-node` undid its successor and left four voters. `cluster restart` restarted nothing after an interrupted
  `restart --host`. A repair started although too many hosts were down, if they had stopped their shards.
- On a shard of 0.1.1, a `replace-node` that was killed after the promotion could not be repeated, before or after an upgrade.
- A power loss during `cluster restart` could leave a node drained, so that the repeated command failed. One soon after a start
  could empty the nodes' `slotkv.conf`.
- `slotkv` failed at once on a node that was finishing its load. That of 0.1.1 could not back up through an upgraded seed.
- A restarting agent exited if a node's port was busy or a certificate was invalid, and ran the old programs after a symbolic link in
  its path had changed. An agent of 0.2.0 still does the latter: kill it with SIGKILL, and start the new one.
- After many restarts of a node with an empty directory, its agent dropped another node's latest log, and that node had to recover from its peers.
- A node could not start beside a paused agent, or one that had run out of descriptors. Under an agent, a stalled data disk was not
  reported. The systemd units gave up after five failed starts.
- A discarded node that started again made the recovered shard delete live slots. A slot with a lost handoff now waits for its
  target's answer. A recovered shard could also serve, back up or reclaim such a slot, or migrate it so that its real owner deleted it.
- `shard recover` could commit a handoff that had been rolled back, which deleted the slot's keys. A source now commits an approval first,
  which costs one more log entry and no further wait. A sole survivor drops its log from an uncommitted handoff. A second recovery could reuse the first one's epoch, and a recovered shard could activate a slot that it had passed on.
- After `shard recover` on a migration's source, the target could keep data of a lost attempt, which undid later writes.
  If it had just received the handoff, it could activate the slots without their keys. If it had activated them, the source's job failed without a message.
- `CLUSTER SETSLOT NODE` could delete a slot's keys after `shard recover` on either side of its migration; some cases remain.
  It serves a lost slot empty only once every other shard has answered the recovered one.
  If the target has ever been recovered, that step can now copy the slot again.
- A recovery could finish an abandoned `remove-shard`, and leave slots without an owner. A recovered shard's removal now waits for all others.
- During an upgrade, a recovered shard briefly served slots that had migrated to an older shard, and its replicas could refuse others for too long.
  It now waits for the primary and a majority of the voters of each older shard. Those of 0.2.0 must be serving.
- A recovered target that had lost only the activation of migrated slots dropped their last copy, also after the removal of their source.
- Discarded members could serve again if the survivor had missed 17 recoveries. Terms now exceed 2^36 after a recovery that discards members.
- `shard recover` discarded running members: one that its node's log did not list yet, one behind a rejecting firewall, or one
  beside another node at a dead member's address. If its node's disk stalled, it could do so too, or let the other members continue
  without that node's log.
- An interrupted `shard recreate` gave slots two owners if it was repeated with other nodes, and removed the old shard after that
  had returned. `recreate` also dropped slots that were already handed off, and could not replace one of two lost shards.

Connections and the agent:

- After a host name had briefly resolved to another node, peers and proxies kept that link until a restart.
- Under input pressure, stalled senders were closed one in 2 s, and blocked all requests over 64 KiB meanwhile. So did a slow sender.
  All that have timed out are now closed together, even if fewer would end the pressure.
- A client that closed with over 64 KiB of requests behind an endless `WAIT` kept its connection. It is now closed after 10 s
  without running those, as with fewer. A proxy dropped a closed client's requests behind several short `WAIT`s.
- Under input pressure, only 50 requests over 64 KiB completed per second.
- A subscriber kept its messages after `AUTH` as a `monitor`, which now gets `NOPERM`. `RESET` did not end `PUBSUB FEED`.
- An agent exited if its restart met a full disk, a busy `agent-port` or, after `CLUSTER RESTART`, an invalid `--config`.
  In a local cluster, the restarted node then stayed down.
- `local start` could fail if an agent got its former process ID, as in a restarted container. Such an agent now also refuses a busy
  node port.

Replicas and clocks:

- A replica that was paused, suspended or behind a slow link served state older than `replica-read-timeout-ms`.
- A replica that had been slow redirected reads for 10 s or more. It now only leaves the map, so clients stay until they reload that.
- A cut-off replica counted moved and expired keys. `CLUSTER SLOT-STATS` now needs the primary, like `DBSIZE`, and `INFO keyspace`
  is empty on a node that does not serve or has no primary.
- One member's wrong clocks could move the shard time without bound while another was down or paused. Two faults of one member's
  clocks could make expiry late.
- A handoff expired the target's own keys early if the source's time was ahead. The moving slots now wait for that difference.
- A primary that was paused with both clocks stopped acknowledged requests at its old time. A forward step of a replica's wall
  clock now makes requests wait for a round trip. Such a primary also starts an election, to discard the writes that it has run meanwhile.
- A log entry that needed over 3 s on the network deposed its primary. Deleting expired hash fields could build one that no link can send.
- `TIME` could go backward on a connection to a replica, also at its promotion, and returned the wall clock of a member that did not serve.
  After a promotion, a transaction or script with `TIME` can wait for up to 2 s, or get `TRYAGAIN`.
- While slow requests ran on the primary, the farther replica could not complete reads of expired keys.
- A snapshot with a large element never finished on a slow link.
- A lagging replica, or one large transaction, made the next failure stop writes for seconds. Heavy writers now wait while a
  voter is over 16 MiB behind.
- A large transaction could depose a healthy primary, and elections did not finish with very slow syncs.
- One TCP retransmission could cause an election.

Commands and scripts:

- During a handoff, `FLUSHALL` got `ASK`, so that clients emptied the target shard. It now gets `CLUSTERDOWN`.
- After a `WATCH` had got `OOM`, the next transaction ran without that condition. It now returns null.
- A `WATCH` that a deposed primary had refused made the connection's next `EXEC` return null.
- A script aborted the server if it reached a limit inside `xpcall(cjson.decode)`, or repeated a nesting error in its handler.
- The time limits did not cover a script that reused an earlier script's large string or rehashed colliding table keys, a union beyond the element limit, or
  `CONFIG GET`.
- Concurrent large requests kept a primary from serving for minutes, while every health check passed. After a slow request, all
  others, including `PING`, now wait for a round trip to a replica. `/readyz` and `cluster check` fail once all writes have waited for 3 s.
- Keyspace events bypassed the limit on a transaction's log data.
- At `maxmemory`, changing a hash field's deadline could get `OOM`.
- Requests that each wrote over 4,096 expiring keys or fields outran their deletion, until the shard answered `OOM`.
- Slow reads on one member blocked writes of 64 KiB or more for as long as its checkpoint ran.
- The commands between a transaction's scripts counted toward `script-timeout-ms`.
- Large strings took up to 25% more memory after a restart, a migration or a rolled-back `APPEND`, which now copies the string twice.
- valkey-glide's cluster scan missed the keys of slots that migrated to the node that it was scanning.
- `HSCAN`, `SSCAN` and `ZSCAN` repeated elements of a shrunken collection after a restart.

Messages and events:

- Keyspace events were lost if the only member that selects them was silent for 10 s, or if they committed before a restarted
  node's membership was confirmed.
- `RESTORE` and `HSETEX` with a past deadline dropped or misordered the `expired` event of the old key.
- A shard channel got no `sunsubscribe` if its slot left and returned while the node was paused.
- With thousands of pattern subscriptions, one large write or a publisher on another shard stopped a shard. Matching now takes turns
  with other work, and pattern subscribers are closed if it falls 32 MiB behind.
- A migration reordered the messages and events of a slot. A recipient now holds the target's messages until it has the source's, for up to
  2 s if the source does not answer, and 10 s on a replica of the source. A new recipient does so once for every former source.
- A proxy that was briefly behind reordered the messages from before a failover. It now awaits the former primary's feed, so a pause of that
  node can delay its shard's messages for 1 s. If the proxy has missed a whole term, so can a pause of any member.
- A proxy's subscribers silently missed the last messages of a removed shard. They are now closed if its primary stops before the proxy has them.
- One message with a very long channel blocked a node that had thousands of patterns. Its `PUBLISH` is now refused.
- A mass expiry overran a subscriber after a stalled commit or a pause of its replica, and on a proxy that it read slowly.
- A proxy delivered a node's unlogged messages twice if a `--seed` named that node differently than the map did, for example by host name.
- A proxy's subscribers silently missed a `PUBLISH` on a replaced node. That node now answers `CLUSTERDOWN`.
- A replica's subscribers silently missed the messages that a snapshot replaced. They are now closed.
- A proxy's subscribers silently missed messages when a link was reset, in a burst of `PUBLISH`, behind a feed's backlog, and if a shard
  was unreachable at the first subscription. `PUBLISH` now waits for a proxy that is 4 MiB behind.
- They also missed messages after subscribing while a node stalled or the proxy started, and just after a link was reset. A subscription now waits
  up to 1 s for a proxy's first links, and subscribers are closed if their filter reaches a node too late. After a migration, a lagging or
  paused member of the source could close them or reorder their messages, which now wait up to 10 s.
- A stalled link from a proxy to a primary reordered messages. It now delays them by up to 1 s.
- A proxy reordered one connection's messages between writes to several shards, and let a message of a script or transaction overtake a
  write. Such pipelines now take one commit for each change of shard. So do those with scripts that compute a command's name or alias
  `redis.call`.
- A replica read through a proxy could miss the change that a message had announced. A connection that has subscribed now reads from
  the primaries.
- After a step of its monotonic clock, a node could deliver a repeated batch of messages twice.
- One message to thousands of subscribers exceeded `max-output-memory`, and patterns exceeded `max-subscription-memory`. A large
  message was copied for each proxy, outside all memory limits.
- An import that committed beside millions of expired keys could suppress their `expired` events.

Access:

- Through a proxy, passwords that the nodes had removed kept writing and subscribing. After many reloads, a proxy ignored further ones.
- Removing a user on the nodes reset the links of all proxies, which cost other users messages and replies.
- A FIFO as a credential or certificate file blocked a process at SIGHUP. Links of a withdrawn cluster secret stayed open for minutes,
  or for as long as reloads were under 2 s apart.
- A `monitor` could see a stored value that a script returned as its error code.
- Unauthenticated connections could use up `max-input-memory`, so that authenticated clients were closed.

Storage:

- A disk that kept an old extent of a reused checkpoint file went undetected, and its node served old values. A node is protected
  from its first checkpoint with this version on, which `BGSAVE` requests.

## 0.2.0

The disk format and the peer protocol have version 2.

### Upgrading

A 0.1.1 cluster upgrades while it serves. **An upgraded data directory cannot be downgraded:** 0.1.1 refuses it,
and cannot join a shard once all its members are upgraded.

1. Check the changed behaviour, and back up with the `slotkv` of 0.1.1. Keep that program for
   backups until step 3. Its backups restore into this version.
2. Install the new programs. For one node at a time, send SIGTERM, start the new `slotkv-server` on the same
   directory, and wait for `slotkv cluster check --timeout 600`. This first start counts as a reboot, so both
   other members of the shard must be running.
3. Check that `CLUSTER NODESTATE` reports `shard_format_version` 2 on every primary. Each shard raises it by
   itself. The new features and guarantees apply from then on.
4. Install the new alert rules from `packaging/prometheus`.
5. Optionally, move each machine's nodes under `slotkv-agent`, again one at a time.
   Open `--agent-port` between the machines. `slotkv@PORT.service` keeps working.
6. To use zones, set `availability-zone`, and run `slotkv cluster restart` and `slotkv cluster fix-placement`.
7. Start proxies only now, and open `--agent-proxy-port` to them.

### Changed

- The marker is in System V shared memory. A container needs a persistent IPC namespace
  (a Kubernetes pod, or `--ipc=host`) as well as its `marker-dir`. Otherwise each restart counts as a reboot.
- A restarted node serves only after a confirmation, and no longer after
  `unavailable-timeout-ms`. So a shard waits in three new cases, in which
  `slotkv shard recover` loses nothing. That command needs `--fenced` to discard any unreachable member.
- `used_memory_dataset` and `MEMORY USAGE` include the unusable end of each slab: about 1% more for small keys,
  and up to 9% for values of 4 to 10 KiB. Resident memory is unchanged, but a nearly full shard may need a higher
  `maxmemory`.
- Undo records, log data, watched keys and the results of set operations have limits.
  A transaction, pattern search or set operation rolls back after `execution-timeout-ms` (5 s).
- A command or script whose keys are on several shards gets `CROSSSLOT`, because clients followed `MOVED`
  forever. `EXEC` is still redirected.
- During an automatic handoff, a request waits for up to `unavailable-timeout-ms` instead of `slot-move-timeout-ms`.
- `slotkv import --follow` fences the source, whose nodes refuse writes until `slotkv unfence`. `--no-fence` only
  pauses them, as before. The base of an append-only file without its manifest needs `--allow-incomplete`, and so
  do the files of two cluster nodes that have different keys in one slot.
- `slotkv backup` spools all shards in `--dir` before it writes any file, and names the files `shard-ID.rdb`.
- `slotkv cluster check` fails while a slot is left `MIGRATING` or `IMPORTING`. It also fails while a shard has two
  voters in one of several zones, or on one of three or more hosts; pass `--allow-unsafe-placement` until step 6.
- `status` and `check` start with a summary, and list more than 20 shards or problems only with `--verbose`.
  `status --json` keeps its fields.
- `create` and `add-shard` turn nodes into spares if their zone has over a third of all nodes.
- Primaries move by themselves, and a slow or draining replica answers reads with `MOVED`.
  `balance-primaries no` and `evict-slow-hosts no` turn that off. If one member of a shard is meant to be distant,
  set `slow-host-threshold-ms` above its round trip.
- `heartbeat-interval-ms` and `election-timeout-ms` default to 50 and 180 instead of 100 and 450. An idle node
  uses about 0.5% of a core instead of 0.2%.
- `SET`, `GETEX`, `RESTORE` and the `EXPIRE` family delete a key at once if its new deadline has passed.
- `slotkv local start` runs three agents, and adds `agent-dir` to existing nodes' files, which 0.1.1 refuses.
  `--hosts 0` avoids both.
- A primary without a quorum steps down up to 100 ms later. `disk-stall-timeout-ms` no longer decides
  when it leaves a slow disk.
- With `--durability replicated`, the log thread writes the log, as with `fsync`. Inline log writes and their
  standby thread are removed.

### Fixed

Membership and repairs:

- Discarded nodes that restarted behind a partition acknowledged writes that were then lost. `shard recover`
  discarded running members that the survivor could not reach, and could leave the shard down.
- A restored copy of a data directory and its marker file passed for a process restart. An old disk and an
  emptied former member could recover an outdated membership; one case remains.
- `replace-node` left a shard with two voters for a while, so one more fault stopped it.
- A dead member's `maxmemory` kept limiting its shard.
- A shard with a dead node stayed down after a clean reboot of a second one.
- A candidate whose disk failed intermittently could keep its shard without a primary for over 2 s.

Clocks and scans:

- One node's jumping, slewed or frozen clocks moved the shard time. A jump of the monotonic clock also deposed
  the primary and rolled back imports, and a backward step crashed the node.
- A replica with a slow clock returned keys past their deadline.
- `SCAN`, `HSCAN`, `SSCAN` and `ZSCAN` skipped elements after a restart, failover or migration, or on another
  member. `CLUSTERSCAN` did not end when calls alternated between members.

Backups, migrations and imports:

- A backup copied its shards at different instants. It is now one consistent cut, accepts any
  stored value, and ends at `--timeout` if it makes no progress.
- Checkpoints, snapshots, migrations and backups did not finish beside repeated `RENAME`, `COPY`, STORE commands
  or import commits. Heavy writers now wait while a copy is behind, and a failed copy logs its cause.
- A broken link between two primaries stopped transfers, and made them redirect a slot to each other. Replicas
  now relay the messages.
- An old committed import could be applied again. `IMPORT BEGIN` now refuses its ID, also after its slots have moved
  or been divided.
- Imports published partial values of a source node that was receiving slots, and stale values from the base of
  an append-only file or from a lagging or disconnected replica.
- `--follow` fetches the key after a command that slotkv cannot replay exactly, and accepts `FUNCTION FLUSH`.

Fairness and memory:

- One pipeline of slow commands starved all other clients. Connections and background jobs are now
  scheduled by the time that they use.
- Slow readers of large replies blocked other clients' replies of over 64 KiB.
- Waiting clients cost CPU time: 5,000 in `WAIT` took 57% of a core, and now take 0.4%.
- `RENAME` and repeated `EXPIRE` could exceed `maxmemory` without bound, and replaced large values accumulated.
  An oversized `WATCH`, `DUMP` or collection reply allocated memory before it was refused.
- Fragmentation and growing incoming migrations gave served writes `OOM`.
- Under overload, replicas answered `MOVED` or `CLUSTERDOWN` although their primary was alive, and a congested
  network got more replication messages.
- Pattern matching now takes time linear in the key's length.

Operations:

- A `monitor` user saw values in `SLOWLOG GET`.
- A second SIGTERM did not end a node whose event loop was busy.
- `slotkv` waits for a node that is starting, names differing cluster secrets, and accepts a password with or
  without the spaces around it in its file. PID, configuration, data and backup files must be regular files.
- Errors name a script's unknown command, and the load generator keeps their text.

### Added

- `slotkv-agent` starts and restarts a machine's nodes. Lightly loaded nodes share its log, its
  links and its tick. It has a systemd unit, `INFO agent` and `slotkv_agent_*` metrics. `cluster create` and
  `add-shard` put groups of shards on the same three hosts.
- `slotkv-proxy` makes the cluster look like one server to any client, with multi-slot
  transactions, no redirects and one link to each host.
- Zones, in placement, `INFO`, `HELLO` and the slot map. `slotkv cluster drain`, `undrain`, `restart` and
  `fix-placement`.
- Slow hosts lose their primaries and readers, and primaries spread evenly over the hosts.
- Spares and automatic repair. A node that returns with its data at a new address rejoins.
- SIGHUP and `ACL LOAD` reload passwords, users and the cluster secret.
- Pub/sub and keyspace notifications, for committed changes only.
- Hash field TTLs. Backups and `DUMP` payloads that have any use Valkey 9's format, which Redis cannot load.
- Bitmaps and HyperLogLogs, with the same bytes as in Valkey and Redis.
- Slot groups keep the slots of a transaction on one shard: `slotkv cluster group`,
  and `CLUSTER ADDGROUP`, `REMOVEGROUP` and `GETGROUPS`. Restoring a backup recreates them.
- `CLUSTER REPLACEMEMBER`, a replacement that the shard finishes by itself. `replace-node` works while another
  voter is down, and accepts `--new` equal to `--old`.
- `CLUSTER FENCESHARD` and `UNFENCESHARD`, and member IDs for `CLUSTER RECOVER`.
- `slotkv import` reads append-only files and RDB versions 1 to 4, follows and scans Redis 6.2, and has
  `--dry-run`. It and `IMPORT STATUS` count and sample the values that were dropped for existing keys.
- `IMPORT FORGET`, `RESTORE-ASKING` and `slotkv backup --max-pause-ms`.
- `cluster check`, `status`, `top`, `INFO`, metrics and alerts report failing or stalled disks, wrong clocks,
  lagging replicas and stalled migrations. `check`, `status` and `SlotkvAgentDown` warn of a lost agent.
- `slotkv-simulate` runs every data command, scans, repairs, upgrades, agents, broken links and faults of either
  clock, and checks liveness. `--with`, `--without` and `--only` select features.

### Performance

- Under an agent, lightly loaded shards with multiplexed clients take about 40% of the CPU time and 28% of the disk writes
  that they did. One hot shard takes 5% more CPU time.
- A silent primary is replaced in about 220 ms instead of 525. A restart reads its files ahead on other threads.
- A primary times its batches by its commits when clients wait for their replies, so that more of them share a
  sync. `--batch-interval-us 0` disables this too.
- The transfers of busy nodes that share an agent's log divide `host-transfer-rate`.
- Growth of the descriptor table no longer stalls the event loop when many clients connect.
- A `SCAN` pattern with a hash tag visits only its slot. A copy no longer repeats a key's name for each element.

## 0.1.1

The disk format and the peer protocol are unchanged.

### Before upgrading

- Values over 10 KiB count at their size class, which can raise `used_memory` by up to 14%. Check that
  each node has that headroom. In return, resident memory no longer exceeds `maxmemory` by a share of it.
- Remove the quotes around passwords in the users file. They used to become part of the password, and
  are now an error.
- `slotkv shard recover` and `recreate` need `--fenced` to discard members that may be partitioned.
  Empty the data directory of a discarded node before giving it to `replace-node`.
- Repeating a finished `slotkv import` needs `--restart` or `--follow`. It used to copy nothing and exit
  with status 0.
- `slotkv import --follow` needs `--merge` for slots that may hold stale keys of an earlier import. A
  `--replace` that would skip every slot fails.
- If `PSYNC` is refused, importing a source that accepts writes needs `--scan`.
- SIGHUP reloads the TLS certificates, and no longer ends the server.

### Fixed

- A node that learns that a repair has discarded it never votes or serves again, and cannot overwrite
  the recovered log. A recovered shard gives up the slots whose handoff it has lost.
- A replica with a slow wall clock returned expired keys when the network delay grew.
- `CLUSTER SETSLOT` made a reserved slot served without an import.
- `slotkv import --follow --skip-unsupported` published part of a skipped key that the source wrote to.
  An emptied target is imported again, and so is a Redis hash whose field TTLs have all been removed.
- Aborted imports evicted committed ones from the history. `IMPORT COMMIT` answers `UNKNOWN` for an ID
  that may have been evicted.
- Overloaded machines caused elections. A primary whose event loop waits for a core or a lock stays for
  up to 2 s, and an overloaded machine extends the election timeout by up to 2 s. Congested disks and a
  replica that is catching up postpone the step-down after a commit stall.
- The script time limit did not interrupt `cjson.decode` of many similar long strings.
- Failed snapshots, checkpoints and log writes were retried without backoff.

### Added

- A primary whose disk is much slower than its replicas' hands over, after 0.5 s at the earliest.
- Scripts have `cmsgpack` and `struct`.
- TLS sessions can resume, and prefer X25519 and P-256 unless `tls-system-groups` is set.
- `INFO memory` has `allocator_allocated`.
- `slotkv-bench` has `--partitions`, reloads its slot map on a redirect, backs off from long outages,
  and names each interval's longest checkout.

### Performance

- Holds and carts take 6 to 13 fewer bytes each, and large lists about half the memory. `slotkv backup`
  spools to disk instead of holding whole shards in memory.
- Large values, imports, migrations, set algebra, `COPY`, `LTRIM` and bulk removals cost less CPU time.
  A busy node keeps more log segments for reuse, and an idle one removes them.
- The replica outside the fastest quorum receives writes up to 4 ms later instead of 1 ms, which saves
  messages and syncs. Batch pacing does not delay clients that wait for each reply.
- An overloaded node coalesces the replies of each connection with a backlog into fewer sends.
- Keyspace commands on a replica usually wait for one round trip instead of a commit, and so do reads of
  expiring keys on a distant, restarted replica. Repeating a selective pattern in `KEYS` or
  `RANDOMKEY MATCH` does not scan the node.
- Mass expiry, `IMPORT COMMIT`, checkpoints, concurrent `CLUSTER SLOTS` requests, and the page faults of
  background threads (Linux 6.12) stall a node less. Retrying clients slow a loading node less.
- `migration-window-size` defaults to 4mb. Transfers slow down while their source serves over 200,000
  requests per second or a replica of their target lags. Frequent handoffs cost fewer gossip messages,
  and take longer to reach uninvolved nodes.

## 0.1.0

The first release. The disk format and the peer protocol have version 1.
