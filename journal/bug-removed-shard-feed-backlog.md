# A lagging proxy loses a removed shard's last messages without a close (open)

**Found by** an independent tester (a model). The proxy is paused while transactions publish, the shard is removed and its nodes stop. The subscriber
got 12 of 400 messages and stayed connected. The manual allows the loss, because the proxy reaches no member, but nothing reports it.

**Cause.** Only a later batch of the same shard reveals a gap.

**Analysed, not built.** The target's dependency names the source's last position, so the proxy could close its subscribers if it has not covered that.
But it does not know the position of an idle feed, so an ordinary `remove-shard` would close them too. It would first have to ask for positions whenever
a shard loses slots.

**Test.** `test_proxy_subscriber_learns_of_the_lost_messages_of_a_removed_shard` is expected to fail.
