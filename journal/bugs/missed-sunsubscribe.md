# A slot left and returned without `sunsubscribe`

**Found by** an independent tester (a model). A paused replica's subscriber silently missed a message.

**Cause.** The node compared only the slot's present owner.

**Fix.** The subscriptions also end once the slot's epoch exceeds the one at which they began.

**Test.** `PubSubTest.ShardSubscriberIsUnsubscribedIfTheSlotHasLeftAndReturned`.
