# `PUBLISH` on a replaced node missed a proxy's subscribers

**Found by** an independent tester (a model). After `replace-node`, the old node answered 100 `PUBLISH` commands. A node's subscriber got all, and a proxy's none.

**Cause.** A proxy gets an unlogged message only from the feed of the publisher's node, and drops its link to a node that has left the map. A seed's link stays,
but has a feed only if this proxy process has [seen it as a member](proxy-second-link-repeats-messages.md). That rule added the case of a seed and a restarted
proxy. It stays, because without it a seed's host name repeats messages in plain use.

**Fix.** A replica refuses to publish while its shard's record omits it, as it refuses `SUBSCRIBE`. A node that has not yet heard of its replacement
still accepts a message, which is lost like that of any node that the proxy does not reach.

**Cost.** A client of a replaced node gets `CLUSTERDOWN`, and must publish on a member.

**Open.** A second tester (a model) showed that a spare still accepts such a message. No fix was attempted.
`test_spare_refuses_a_message_that_no_proxy_would_get` is expected to fail.

**Test.** `test_replaced_node_refuses_a_message_that_no_proxy_would_get`.
