# Witnesses blocked ordinary resumption

**Found by** an independent tester (a model), who tried to break [the witnesses](emptied-slots-were-guessed.md). Both cases were refusals without any deletion.

**Repeated interruptions.** Each run stored the witnesses of all its remaining slots, so about five runs made the first origin uncertain. A resumed run with over 4 KiB
of witnesses now divides its slots into five bands of doubling size, and each job stores only those of its band. All resumptions together store at most about 102 KiB,
plus a sixteenth of the remaining witnesses and up to five names for each. Bands span all shards: with one origin for each job or shard, a new shard that receives slots from 120 others
would exceed the limit by their names alone. It costs up to four more jobs for each shard. Some dozens of interruptions still reach the limit, or about five
with the 8 KiB name of a source of over 100 shards. The test is `test_import_resumes_after_many_interruptions`.

**A growing source.** A slot whose sample is full of keys without a TTL has no witness, and new keys could fill that sample. The CLI now asks the source for the `PTTL`
of the target's keys in such a slot. Storing those witnesses was rejected: a shard would keep only four imports of large sources resumable. The test is
`test_import_resumes_after_new_keys_have_displaced_the_sample`. That query hid emptied slots, and [those witnesses are now stored](recreated-key-hides-emptied-slot.md).

**Open.** A TTL that the source extends by under 4% can keep its code, so a run fails between the old deadline and the new one. Always using the code's lower
bound would avoid that temporary refusal, but would skip a slot that was emptied in the last 4% of an unchanged TTL.
`SlotWitnessesTest.SmallRenewalDoesNotExtendTheStoredDeadline` is expected to fail.

The limit on interruptions is open too: `test_import_resumes_after_other_imports_and_dozens_of_interruptions` is expected to fail. More bands would only move the limit, and
add names. A fix needs the shard to merge the origins of one import, which changes their format, and was not attempted. Both refusals name the `--slots` that continues the import.
