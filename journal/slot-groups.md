# Stored slot groups

## Problem

A transaction may span the slots of one shard, but any rebalance without the right `--keep-together`, any
`valkey-cli` reshard and any import with `--to-shard` could split them. The choices below were made by
reasoning; the rejected options were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a group lives | In its owner's log | The cluster map: gossip can be stale, so a source could split a group that it has not heard of |
| Who enforces it | The source, which every move passes | The target too: it cannot know a foreign group. So an import learns of a split only at `COMMIT`, unless its client asks first |
| How it moves | The source moves it into its decision record, and the target stores it when it activates | With the offer: the target would need to stage it and undo it. As copied effects: only keys can be staged |
| A group added during a migration of its slots | Refused, and the CLI plans again | Cancelling the migration, which another operator started |
| Overlapping groups | Refused | A union: removing one group would have effects that its name does not show |
| Gathering the slots | Ordinary migrations, and then one record | Storing the group first: it would have several owners, and could never exceed the import budget |
| Unique names | The CLI checks before and after storing, and removes its own group on a conflict | A registry on one shard, which would be a coordinator. Records are keyed by first slot, so even equal names stay enforced |
| Listing | Each reply has the shard's slots too, and the CLI asks until every slot is covered | One pass over the shards, which misses a group that moves from a later shard to an earlier one |
