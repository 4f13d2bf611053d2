# A suspension had no witness in its primary's zone beside a broken link

**Found by** `ShardServesAfterThePrimarysZoneLosesItsLinksOneAfterTheOther`, which failed with 12 of 18 other seeds.

**Cause.** The search skipped the nodes that the map lists as down. Another shard's primary behind the broken link lists its member in this primary's zone so,
although this primary reaches it.

**Fix.** If a required voter's zone has no other candidate, those are asked too.

**Cost.** If they really are down, the suspension waits 200 ms for their replies.

**Test.** That one, whose seed now has the other shard's primary behind the link.
