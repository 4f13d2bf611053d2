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
