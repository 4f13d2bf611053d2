# Idle TLS connections exceeded a cgroup's limit

**Found by** an independent tester (a model). 0.4.0 has it too.

**Symptom.** The kernel killed a full node at about 6,500 idle TLS connections under 256 MiB, and at 13,456 under 512 MiB.

**Cause.** Each takes about 18 KiB in OpenSSL, although its buffers are released, and `maxclients` did not follow the cgroup's limit.

**Fix.** With TLS, the default `maxclients` is what fits into a quarter of the node's share.

**Cost.** Below a share of 1.5 GiB, a node refuses connections that would fit while it has little data. The quarter overlaps the
buffers' 30%, so a node with full data, full buffers and all connections can still exceed the limit.

**Test.** `MemoryDefaultsTest.IdleTlsConnectionsFitBesideTheData` checks the arithmetic. Only the tester's script has run the server under a cgroup.
