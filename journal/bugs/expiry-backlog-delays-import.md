# A mass expiry failed an import, or a pull announced it at once

**Found by** an independent tester (a model). [The commit's wait](import-commit-overruns-subscriber.md) for a slow subscriber outlasted `--timeout`
of `slotkv import --follow`, which left the source fenced. An import that pulled its slot did not wait, and disconnected the subscriber.

**Cause.** A commit suppresses the events of expired imported keys by their deadline, so it first had to announce every expired key of its slots.

**Fix.** Beside a backlog, the commit deletes the expired staged keys instead, and announces only the expired keys that it replaces.

**Cost.** One lookup for each imported or each expired key, whichever are fewer, twice for owned slots. The entry holds up to 131,072 more deletions.

**Open.** Beyond that number, beyond 8,192 replaced keys, or with expired fields in an imported or replaced hash, both effects remain.
Delaying the activation of pulled slots would leave them unserved. Publishing the import after it would split one atomic step.

**Tests.** `ImportBesideExpiryTest`, of which `PullWithAnExpiredStagedFieldLeavesTheBacklogToThePacedReclaimer` is expected to fail. The two earlier
tests of the wait now stage an expired field.
