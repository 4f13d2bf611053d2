# A script with one key got `CROSSSLOT` through the proxy

**Found by** an independent tester (a model). The script called `RANDOMKEY` while slots migrated.

**Cause.** A shard that had gained a slot refused the call with `MOVED` for that slot. The proxy took it for the slot of an undeclared key.
Once the two slots had different owners, any refusal counted as proof of that.

**Fix.** The refusal of a command without keys is no redirect. A replica's redirect can still name an arbitrary slot, so a script gets
`CROSSSLOT` only if the primary's last refusal says so, or names a slot of another shard. No cost.

**Test.** `ScriptThatSamplesItsShardIsNotTiedToAGainedSlot` in `tests/unit/proxy/routing_test.cpp`. The replica's case is known by reading only.
