# A power loss just after `cluster drain` ended the drain

**Found by** a review (by a model). The host served clients again when it returned.

**Cause.** The event loop created the drain file and [could not sync it](empty-drain-file.md).

**Fix.** A disk thread syncs the directory, and repeats that after a failure. The drain takes effect at once, and `drain` and `undrain` wait for the sync.

**Cost.** `drain` of a host whose disk has stalled exits with 1 at its timeout. The nodes stay drained, which the message says.

**Test.** `test_drain_succeeds_only_once_it_is_synced`.
