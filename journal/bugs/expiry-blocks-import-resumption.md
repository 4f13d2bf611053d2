# Expiring and replaced holds kept an import from resuming

**Found by** an independent tester (a model). The refusal advised `--restart`, which revives deleted keys.

**Cause.** [The sample of the source's keys](other-keys-hide-emptied-import.md) had no deadlines, and included keys that were newer than the
earlier run. One slot with only such keys counted as emptied.

**Fix.** The sample has the deadlines of keys and fields, and prefers keys without one. The origin of a run from a server stores a digest of its keys
and their last deadline. A key that is about to expire, or has a later deadline, is not expected. If the digest is equal, one slot without its expected
keys still refuses the run. Otherwise that takes a quarter of the slots, or one slot with a full sample of keys without a deadline.

**Rejected.** Ignoring all keys with a deadline, which hides an emptied rehearsal of holds. Storing each slot's sample, which exceeds an origin's size.

**Cost.** If the source has changed, deletions in under a quarter of the slots count as those of clients, unless a slot has such a sample. New keys with
a shorter TTL than the source's longest, or with none, can still refuse a run, if a quarter of its slots have only those. A resumed `--scan` fetches
the keys of finished slots until their samples are full of keys without a deadline.

**Tests.** `tests/integration/test_import_resumption.py`.
