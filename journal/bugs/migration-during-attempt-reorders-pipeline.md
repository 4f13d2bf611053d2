# A migration during an attempt reordered two checkouts of one connection

**Found by** an independent tester (a model), also in 0.4.0. Two pipelined checkouts incremented one hot counter, with deciders in different
slots of one shard. The first one's slot moved while it awaited a slow participant, and the second got the lower value.

**Cause.** Only the decider's reservation orders the sharers of a lock, and that followed the slot. The request noticed the move after its parts
had ended. The check for overtaking requests then saw only the keys on their deciders.

**Fix.** At each change of the map, a cross-shard request with a moved slot blocks the later ones in any phase, and ends their undecided attempts.
The check covers the keys on participants too.

**Cost.** A change of the map visits each unanswered cross-shard request. The later attempts start again, instead of holding their locks for 100 ms.

**Test.** `TransactionsThatShareACounterKeepTheirOrder`. The tester's variants with scripts and `SORT` pass without `TRYAGAIN`.
