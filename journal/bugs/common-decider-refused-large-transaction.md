# A common decider made a large transaction on one hash tag fail

**Found by** an independent tester (a model), before any release had it. `INCR` of a hot counter with a `SET` or `COPY` of 17 MiB under the same hash
tag got `CROSSSLOT`. The tester's script also showed that `CLUSTER MYID` in such a transaction named a node of another shard.

**Cause.** The transaction joined the [common decider](varying-counters-have-different-deciders.md) of its counter. Its own shard thus became a
participant, whose changes are limited to 16 MiB. Commands without keys run on the decider.

**Fix.** A participant that exceeds that limit becomes the decider, like one with large exports. A transaction on one shard joins no decider if it has
a command without keys, or writes the counter with another command than an increment or decrement, because the copy that returns has the same limit.

**Cost.** Such a transaction runs twice, and the second time waits until the counter has no holder of its shared lock.

**Test.** `CommonDeciderChangesNoReplyOfATransactionOnOneShard`.
