# An empty node took the identity of a member whose name had an outdated address

**Found by** running the Kubernetes manifests in network namespaces. A pod was deleted, and a new pod with another name and an empty
volume got its IP address while DNS still had the old record. Its nodes adopted the three members' identities and announced them as
moved. The real members were then refused as copies and never became ready, and each shard had two voters in one zone.

**Cause.** A route used a link for 2 s even if the peer announced [another endpoint than the dialed one](stale-name-keeps-wrong-link.md).
An empty node adopts the identity under which it is addressed, and cannot see which name the sender dialed.

**Fix.** Replication and snapshot messages never use such a link: the dial fails with a warning, and is repeated after 2 s. Seeds use the
gossip channel, so they may still have any name. A check in the recipient would need the dialed endpoint in each message.

**Cost.** An empty node replaces a member only if it announces that member's endpoint in the same spelling.

**Tests.** `test_empty_pod_at_a_former_address_takes_no_identity` and `SendsNoMemberMessageToANodeThatAnnouncesAnotherName`.
