# A moved member removed a spare

**Found by** an independent tester (a model). A member started at a stopped spare's address. The spare was removed without a warning, and the next repair never began.

**Cause.** The primary took any serving member at a spare's address for that spare.

**Fix.** The spare's record must also have the member's ID, or this shard's claim.

**Cost.** The record stays, until `remove-spare`, if an unclaimed spare takes over a member's identity and crashes before it has announced that.

**Test.** `test_member_at_the_former_address_of_a_spare_does_not_remove_it`.
