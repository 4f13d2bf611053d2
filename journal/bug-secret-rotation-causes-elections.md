# Replacing the cluster secret deposed healthy primaries

**Found by** an independent tester (a model), who followed the documented steps on all nodes at once.

**Cause.** All members closed their replication links in the same round. Both replicas took the reset for the death of their primary.

**Fix.** A node first dials a new replication link, which supersedes the old one at both ends, and closes that in the next round. A superseded
link reports no disconnect.

**Rejected.** A random order or delay only makes the election rarer.

**Cost.** A replication link of the withdrawn secret is trusted for 2 s more.

**Tests.** `ReplacesAReplicationLinkOfAWithdrawnSecretWithoutADisconnect` and `ClosesTheReplicationLinkOfAPeerThatLacksTheNewSecret`. The two
[tests of the timer](bug-reloads-keep-withdrawn-links.md) keep their bounds, and now use a gossip link.
Two more cover the same cases on a replication link.

**Open.** The next tester found that the other links still close with messages in flight, and that a primary which is busy for over 4 s cannot
finish the new handshake in time (`WithdrawnSecretBreaksNoMessageLink` and `WithdrawnSecretDisconnectsNoBusyPrimary`, expected to fail).
Left to try: replace links while both secrets are valid, so that none remains to close at the withdrawal.
