# One command's working memory exceeded a cgroup's limit

**Found by** an independent tester (a model). One `SORT_RO` with 8,000 `GET` patterns took 235 MiB under a limit of 384 MiB, and its client was closed in the middle of the reply.

**Cause.** A command could collect 8,388,608 elements, and a script could take 32 MiB, under any limit. Nulls did not count toward a reply's limit, so the reply
exceeded `max-output-memory`, and its client was evicted instead of getting the error.

**Fix.** Both limits [shrink with the node's share](../../docs/reference/configuration.md#memory-defaults), and nulls count. The element limit is the new setting
`max-command-elements`, because a lower default needs an override. The search for the pattern keys of a cross-shard `SORT` keeps the fixed limit: another shard runs that
command, and would miss keys if its limit were higher. The tester's case now peaks at 137 MiB.

**Cost.** Under a cgroup limit, large commands that used to succeed are refused: a share of 128 MiB allows 67,000 elements and 2.6 MiB of Lua heap. Each null takes one more comparison, which was not measured.

**Still open, and not tried.** One write may take 256 MiB beyond the free serving memory for its undo records and log data, under any limit. That allowance is what lets a
full shard delete a million elements at once.

**Tests.** `test_sort_whose_nulls_exceed_the_reply_limit_is_refused`, `test_commands_collect_no_more_than_the_configured_elements` and
`MemoryDefaultsTest.WorkingMemoryShrinksWithTheAvailableMemory`.

**Expected failure.** In `SmallCgroupTest.WriteWhoseLogEntryExceedsTheCgroupLimitIsRefused`, with the defaults for 32 MiB, an `RPUSH` of 560 elements to a key of 60,000 bytes
commits an entry of 33.6 MB. The defaults leave under a tenth of the share unassigned, so an allowance that fits would refuse large deletions on a full shard. It was not built.
