# A script's keyspace-wide command covered the wrong shard

**Found by** the simulator (seed 950,000,826 of 0b0aa3cf). A cross-shard transaction read a key and then ran a script that called `KEYS`.
The reply omitted that key. `FLUSHALL` would have emptied another shard than the documented one.

**Cause.** Such a command covers the shard of the first key, which the proxy then makes the decider. It cannot see the commands of a script,
so the owner of the first or hottest written key decided.

**Fix.** `PartHeader` says whether the decider owns the first key. Otherwise the command is refused with `CROSSSLOT`.

**Rejected.** Pinning the decider of every script would move it away from the hot key.

**Test.** `CrossShardRequestTest.ScriptCoversNoShardButThatOfTheFirstKey`.
