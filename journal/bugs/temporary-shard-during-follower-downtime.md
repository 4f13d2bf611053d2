# `backup-status` listed times that lacked a temporary shard

**Found by** a tester (a model) of resumable streams. A shard was added and removed while the follower was stopped. A restore of a
listed time failed.

**Cause.** The shard was required only from the end of the restorable ranges, which new copies had already moved past the resumed
stream.

**Fix.** It is required from the previous end of the stream that names it.

**Cost.** Times for which that shard has no stream are not restorable.

**Tests.** None in the repository, because the order of the two streams is a race. The tester's script now shows the gap.
