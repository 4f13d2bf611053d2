# `remove-shard` timed out after a slot had moved to the shard

**Found by** an independent tester (a model), once, beside running imports: "the shard still owns N slots".

**Cause.** The command drained the shard once, and then only waited. An import job that opens on a slot's former owner moves the slot back when it commits,
and `slotkv import` looks up the owner shortly before it opens a job. A later tester confirmed that race, and the test forces its order.

**Fix.** The command drains the shard again, up to five times, and then names the cause.

**Test.** `test_remove_shard_moves_a_slot_that_an_import_has_added_meanwhile`.
