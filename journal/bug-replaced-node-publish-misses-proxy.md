# `PUBLISH` on a replaced node misses a proxy's subscribers (open)

**Found by** an independent tester (a model). After `replace-node`, the old node answered 100 `PUBLISH` commands. A node's subscriber got all, and a proxy's none.

**Cause.** A proxy gets an unlogged message only from the feed of the publisher's node, and drops its link to a node that has left the map. A seed's link stays,
but has a feed only if this proxy process has [seen it as a member](bug-proxy-second-link-repeats-messages.md). That rule added the case of a seed and a restarted
proxy. It stays, because without it a seed's host name repeats messages in plain use.

**Open.** No fix was attempted, for lack of time. A replaced node could refuse `PUBLISH`, as it refuses `SUBSCRIBE`. How client libraries react to that is untested.

**Test.** `test_message_of_a_replaced_node_reaches_a_new_proxy` is expected to fail.
