# The source's writes block a resumption

**Found by** an independent tester (a model). Between two runs, the source replaced most persistent keys of a finished slot. The second run refused, although the target
was unchanged. If the first run stored no witness, new keys alone suffice.

**Cause.** Since [a recreated key hid an emptied slot](recreated-key-hides-emptied-slot.md), a persistent witness counts only if the source still has it. That fix caused this refusal.

**Open.** Two changes were rejected by reading. Accepting any key of the source in a slot without a witness restores that loss. Accepting any once a name matches the
witness's hash restores it for 9% of the slots with 3,000 unrelated keys, since the hash can have 15 bits. Longer hashes do not fit in an origin.
The refusal stays, and names the `--slots` that continues the import.

**Test.** `test_import_resumes_after_the_source_has_replaced_the_sample_and_the_witness` is expected to fail.
