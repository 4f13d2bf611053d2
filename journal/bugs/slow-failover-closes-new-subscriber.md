# A slow failover closed a new subscriber

**Found by** the simulator seeds 41011455 and 41013082 at 7048b429. A primary stops hearing its peers just as a proxy gets a subscription. Its heartbeats
delay the election until it steps down, so the failover takes 1.2 s.

**Cause.** The subscription was confirmed after 1 s without that shard's barrier. The new primary then logged a message before the barrier, which may be older
or newer than the subscription, and so closed it.

**Fix.** Once a member has answered without a barrier, the confirmation waits for 1.9 s. A shard that is wholly silent still delays it by 1 s.

**Rejected.** A timeout of 2 s for every shard. It doubled the delay beside a stopped shard, which seven tests bound.

**Cost.** The first subscription beside a shard that has members but no quorum takes 1.9 s instead of 1 s.

**Test.** `SubscriptionStartTest.SubscriptionDuringAFailoverIsNotClosed`.
