# An eviction behind the fence failed the cut-over

**Found by** A model tester of the import fixes.. After all slots were published, the import reported a deletion that was no
expiry: for an eviction, or for an expired key that the target had set again.

**Cause.** The target's present deadlines judged each late deletion.

**Fix.** The import asks the target only if the source's count of executed write commands has changed since the final state.
`--resume` has no such count, and still refuses.

**Cost.** A read of the source's counters at the cut-over.

**Tests.** `test_eviction_behind_the_fence_does_not_fail_the_cutover`.
