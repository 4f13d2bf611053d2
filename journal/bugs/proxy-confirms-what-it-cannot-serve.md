# A proxy confirmed subscriptions and prefixes that it could not serve

**Found by** an independent tester (a model). Without a map, `SUBSCRIBE` succeeded and nothing arrived. Prefixes that a node
refused got `OK`, and cleared the other clients' caches four times per second.

**Cause.** Both were confirmed after a timeout of 1 s, and the node's `OOM` closed the channel that all tracking clients share.

**Fix.** A subscription awaits the map, and gets `CLUSTERDOWN` after the retry timeout. The `OOM` goes to its client, which is
closed, and the channel stays.

**Cost.** None.

**Tests.** `SubscriptionStartTest.ProxyWithoutAMapRefusesSubscriptions` and
`TrackingTest.PrefixesThatANodeRefusesAffectNoOtherClient`.
