# A second link to a node repeated its messages

**Found by** an independent tester (a model). With `--seed localhost:7000`, the proxy's subscribers received each `PUBLISH` on that node twice.

**Cause.** The seed's link stays beside the member's link, and each had a feed. Only logged messages are deduplicated. The same happened if a
member's name resolved to another node, or if its former address still reached it.

**Fix.** Only a *canonical* link carries a feed: the map has last listed some member at its endpoint, and the node has announced no other endpoint.
The first condition suffices for seeds and former addresses, also with nodes of 0.2.0, which announce none. The link of a removed member stays
canonical, because its last messages may still arrive.

**Same mistake.** `CONFIG SET` and `SCRIPT FLUSH` took the reply of another node for that of a member whose name resolved to it. They now wait for the
member, or answer `UNKNOWN`.

**Open.** A node of 0.2.0 at another member's name is not recognized. An independent tester (a model) showed it with a replaced seed that rejoined as
`localhost`: 20 messages arrived 40 times. No fix was attempted. The proxy would have to ask each such node for its ID, and select one of its links.
`test_old_node_at_another_members_name_repeats_no_message` is expected to fail.

**Tests.** `SeedWithAnotherNameRepeatsNoMessage`, `MemberNameThatResolvesToAnotherNodeRepeatsNoMessage`, `FormerEndpointOfAMemberHasNoFeed` and
`BroadcastAcceptsNoReplyOfAnotherNodeForAMember`.
