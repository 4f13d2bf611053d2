# A lagging proxy loses a removed shard's last messages without a close

**Found by** an independent tester (a model). The proxy is paused while transactions publish, the shard is removed and its nodes stop. The subscriber
got 12 of 400 messages and stayed connected. The manual allows the loss, because the proxy reaches no member, but nothing reports it.

**Cause.** Only a later batch of the same shard reveals a gap.

**Rejected.** The target's dependency names the source's position at the handoff. But the proxy does not know the position of an idle feed, so an
ordinary `remove-shard` would close its subscribers too. A shard without slots also still publishes.

**Fix.** Once its shard is removed, a node appends an end marker to each feed. The proxy remembers the shard's last primary, keeps preferring its feed,
and closes the subscribers if that feed closes or is silent for 5 s without the marker. Before, the removal also let a replica's copy overtake the
primary's unlogged messages. A feed whose link is gone now stays until its queued batches are delivered.

**Cost.** `shard recreate`, and a removal while the proxy has no link to the primary, close the subscribers even if no message was lost. A primary of
format version 2 sends no marker, and is trusted if its feed is open at the removal.

**Tests.** `ShardRemovalTest` and `test_proxy_subscriber_learns_of_the_lost_messages_of_a_removed_shard`.
