# A power loss emptied the nodes' configuration files

**Found by** an independent tester (a model), on an ext4 image that was shut down 6 s after `slotkv local start`. Each `slotkv.conf`
was empty, and the next start silently dropped `--maxmemory`.

**Cause.** The files were renamed into place without a sync.

**Fix.** `slotkv local` and the agent sync each file that they write before they rename it.

**Cost.** One sync for each node whose configuration has changed, at the start.

**Test.** `ServerConfigTest.WrittenSettingsAreSynced`.
