# Two failing seeds with cross-shard transactions

**Found by** the simulator: 2 of the 1,200 seeds from 950,002,000 failed on 77563eb3 with `--with cross-shard,proxy`.

## 950,002,986: a recovery without data loss kept part of a transaction

**Cause.** A migration's sealed chunk left before the commit of its writes, so that the commits of the freeze and of the prepared copy overlap.
The source's primary then lost its disk, and the other two members needed `shard recover`. They had every committed entry, but the slot plan
selected the later copy, which held one slot's part of an uncommitted transaction. Seed 961,000,332 on a6f78c17 with
`--with cross-shard,forced-recovery` is another case. An `MSET` on one shard suffices, and no list of broken transactions shows that one.

| Option | Result |
|---|---|
| Exempt the transaction in the checker, since its participant lists it | Built first, and wrong: it also had to excuse unlisted writes of the recovered shard |
| Let a recovered quorum outrank every copy | Not built. A quorum can contain an old disk, and the copy then has acknowledged writes |
| Send the seal early only if the entries that the chunks depend on are committed | Chosen. Slots that are written just before their freeze wait for five commits instead of four |

A recovery that does lose committed entries can still keep only the migrated part of a transaction, because the target may have served it.

**Test.** `MigrationCopyKeepsNoPartOfAnUncommittedTransaction`. The simulator's atomicity check has no exemption.

## 950,002,889: a subscriber was closed without a fault

**Cause.** A false alarm. The seed has 512 bytes in flight to each replica and a backlog of 8 KiB, so the load alone makes the slower replica
need snapshots. A snapshot has no messages, and the close is documented.

**Fix.** The checker excuses only a subscriber whose own node was sent a snapshot after it had subscribed.
