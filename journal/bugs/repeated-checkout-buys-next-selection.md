# The example's repeated checkout bought the next selection

**Found by** an independent tester (a model). A second process read a `pending` cart and repeated its checkout, as the manual says.
Meanwhile the buyer was refused and selected other seats. The repetition bought those.

**Cause.** Step 1 named no attempt, so it locked whatever the cart held.

**Fix.** Each selection gets the attempt number, and step 1 locks only that attempt. A copy of the old example keeps working as before.

**Test.** `test_repetition_of_a_declined_attempt_does_not_buy_the_next_selection` in `tests/clients/test_cross_shard_checkout.py`. Two other
tests there now pass the attempt to their second `Cart`.
