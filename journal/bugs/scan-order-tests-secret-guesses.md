# Scans let a client test guesses of the cluster secret

**Found by** a code review (a model).

**Symptoms.** A shard's hash seed was one SHA-1 of its public ID and the secret. Cursors and the order of keys and channels show the seed, so any reader could test
billions of guesses per second offline. An admin also got 16 bits of a plain hash of the secret.

**Fix, in part.** All of these now derive from `stretch_secret`, which is scrypt with 16 MiB and two passes. A guess costs tens of milliseconds. A secret from a
small dictionary can still be found.

**Tried.** A random seed in the shard's log would remove the dependency, but did not fit:

- Every founding member encodes the first entry by itself, and all must store the same bytes. So no node can draw the seed.
- A keyspace takes its seed while it is empty. An existing shard could adopt a stored one only member by member, at restarts. Until the last one, a scan
  that alternates between members would restart without end. This needs a rehash at one log position, or a seed that the founder sets in its first batch.

**Cost.** One derivation when a server starts or gets a new secret. During the upgrade from 0.4.0, a scan that changes between an old and a new member restarts its
table, so it may repeat elements, but misses none. The tools compare the secrets only of upgraded nodes.

**Tests.** `SecretStretchingTest` and `HashSeedTest`.
