# Replacing the cluster secret deposed healthy primaries

**Found by** an independent tester (a model), who followed the documented steps on all nodes at once.

**Cause.** All members closed their replication links in the same round. Both replicas took the reset for the death of their primary.

**Fix.** A node first dials a new replication link, which supersedes the old one at both ends, and closes that in the next round. A superseded
link reports no disconnect.

**Rejected.** A random order or delay only makes the election rarer.

**Cost.** A replication link of the withdrawn secret is trusted for 2 s more.

**Tests.** `ReplacesAReplicationLinkOfAWithdrawnSecretWithoutADisconnect` and `ClosesTheReplicationLinkOfAPeerThatLacksTheNewSecret`. The two
[tests of the timer](reloads-keep-withdrawn-links.md) keep their bounds, and now use a gossip link.
Two more cover the same cases on a replication link.

## Lost messages and busy primaries

The next tester found that the other links still closed with pub/sub messages in flight, and that a primary which is busy for over 4 s
could not finish the new handshake in time.

**Fix.** A rotation closes no link. When a process gets a secret, it proves that on each open link, over the transcript of the link's
handshake. The peer stores the proofs and verifies them when it withdraws a secret, so the order of the reloads does not matter. The
accepted secret is proven too, so a node that is busy throughout steps 2 and 3 keeps its links.

**Rejected.** Replacing links while both secrets are valid: the new link's batches can overtake the old one's, which a recipient then drops.

**Cost.** One new frame in format version 3. Links to older nodes close as before. An authenticated peer gets an HMAC of the new secret, with
which it can test guesses, as any peer that is dialed already could.

**Tests.** `SecretRotationTest` replaces the two expected failures. In those, the busy peer never loaded the new secret, which the
documented steps exclude: it cannot be told from the holder of a leaked secret.
