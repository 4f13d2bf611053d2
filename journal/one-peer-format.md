# One peer format at a time

**Problem.** The program served beside peers of every earlier format. That took 72 numeric version comparisons in 42 files, two
historical builds in CI and eight known issues, such as migrations to an old shard that broke the import budget or the order of messages.
Each fix of those added a branch.

**Decision.** The program links only to the previous release, and stored data of every release still opens.

| Question | Options | Choice |
|---|---|---|
| How does a log of format 1 or 2 serve without the old branches? | Wait until every member has connected, or raise the version to 3 at once | At once, before the primary serves. No older peer can link, and a dead member then stops nothing |
| Should the cluster map carry shard versions? | A field in each record, or the version that each transfer message already has | The messages. A field would give nodes of 0.3.0 other map digests throughout an upgrade, and could be stale |
| What happens to a migration that is open? | Pause it, finish it in the old protocol, or roll it back | Roll back until the approval, since a pause can leave slots frozen. An approved handoff cannot roll back, so it completes |
| And to an open import? | Roll it back, or refuse its commands | Refuse. A restart of all nodes passes through version 3 briefly, and must not drop staged data |

**What failed.** A spare of 0.3.0 granted claims of upgraded shards, whose log it cannot read. Version 3 had prevented the same with a
field that version 2 could not decode, which a reading of the version comparisons did not reveal, and a converted unit test did. A claim
is now encoded in its shard's version.

The first archives of frozen clusters had no shared log: agents tick only for clients that send without waiting for replies.

**Result.** The first commit deleted about 870 lines and added 360, with its tests. CI builds one earlier release instead of two, and
three archives of 300 KB replace the others.

## Details as of 0.4.0: versions

One *format version*, now 4, covers the disk and the peer protocol. A program opens the directories and
backups of every version up to its own. It links only to peers of version 3 (0.3.0) and later, and logs
why it refuses an older one. Proxies and `slotkv` have the same limit.

| Scope | Rule |
|---|---|
| A record or message | A struct grows only at its end. An encoding later than version 1 starts with ten bytes 0xFF and a u8 version. Fields that an encoding lacks have their defaults, and a record uses the oldest version that loses nothing |
| A link | The handshake yields the latest version that both nodes read |
| A shard | Its membership has a version, which limits what its log may hold. The primary raises it, with a log entry, to 3 before it serves, and to 4 once it has a link of that version to every member. From then on no older node can join |
| A data directory | Files are written with the program's version. An older program refuses them and changes nothing |

`CLUSTER NODESTATE` reports `format_version` and `shard_format_version`. Code tests a shard's version only
through the named features of `src/util/features.h`. A command whose feature is disabled gets an error that ends
with "finish the upgrade first".

Slots move and imports run only while both shards have version 4. Each transfer message names the version of
its sender's shard, so the cluster map needs none. Two primaries of 0.3.0 still run their own transfers.

| Job that an upgraded primary finds in or with a shard of version 3 | Result |
|---|---|
| A migration without an approved handoff | It rolls back |
| An approved handoff, or an import that is committing on the slots' owner | It completes. A commit with `ORIGIN` rolls back |
| An open import | It keeps its staged data, within its timeouts, and continues in version 4 |

| Version 4 adds | Where |
|---|---|
| The common log and entry files | `DirectoryState`, `CommonLogState` |
| The keyspace event `sortstore` | Effects of kind 20 |
| Feeds, and the forwarding of a replica's messages to the log | `PubSubPeerMessage`, `PUBSUB FEED` |
| How the subscribers of `hexpired` keep up | `EventRequest` |
| Retained keys | The effect of kind 32, staging IDs with the top bit, control records `transfer/retained/`, `OutgoingMigration`, `IncomingMigration`, `MigrationOffer`, `DecisionNotice`, `DecisionConfirmation` |
| The version and the slot records of a seal | `ChunkSeal`, `IncomingMigration`, `OutgoingMigration`, the control record `transfer/owner-position` |
| A prepared slot plan | The control record `topology/prepared-plan` |
| The mark of a shard that is being removed | The control record `topology/retiring` |
| Import records, `NOCONFLICT` and reason codes | The control record `transfer/slot-imports`, `SlotRecords`, `ImportJob`, `EndedImport`, `PullRequest` |
| Loaded scripts and libraries | The control records `catalog/`, each a `CatalogEntry`, and `incomplete-catalog`; `CatalogMessage` |
| Logged replies | The effect of kind 48 |
| Cross-shard transactions | The effect of kind 56, the control records `transaction/broken/`, `OutcomeMessage`, `PartHeader`, `Vote` |
| Streams | The value type 5, the effect of kind 40, and nine keyspace events |
| Suspensions, and address epochs and disk space levels in acknowledgements | `Membership`, `AppendRequest`, `AppendReply`, `ProbeReply`, `SurvivorQuery`, `SurvivorReply` |
| The mark of a repair out of a lost zone | The control record `topology/shared-zone` |
| A target's window for a migration, and its cancellation | `MigrationProgress`, `MigrationRefusal` |

Stored data can lack what these versions have added:

| Version | Adds |
|---|---|
| 2 | Spares, address epochs, replacements, slot groups, field TTLs, logged messages and the shared log. The cluster map gets zones, host IDs, and the flags for drains and slow hosts |
| 3 | The approval of a handoff, the origins of imported slots, the staged part of a migration chunk, planned substitutes, message dependencies, the effect of kind 28 and the salt of a checkpoint |
