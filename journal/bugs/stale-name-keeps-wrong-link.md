# A link to the wrong node outlasted an outdated name

**Found by** an independent tester (a model), as two bugs. Two nodes with host names and the same port rebooted and got each other's
address, and DNS followed 2 s later. Within one shard, that shard never recovered. Across shards, a proxy answered `CLUSTERDOWN` for good.

**Cause.** Neither a peer nor a proxy compared the node that answered with the name that it had dialed. The link stayed busy, so the name
was never resolved again.

**Fix.** A peer link whose acceptor announces another endpoint leaves its route after 2 s, and the next message dials again. It cannot be
refused, since a seed may have any name. A node now tells a proxy its endpoint (link frame 15), and once a second the proxy closes each
such link that it uses for a member. A node of 0.2.0 does not tell it.

**Test.** `DialsANameAgainThatHasLedToAnotherNode` in `tests/unit/runtime/peer_transport_test.cpp`, and
`ResolvesANameAgainThatHasLedToAnotherNode` in `tests/unit/proxy/routing_test.cpp`.
