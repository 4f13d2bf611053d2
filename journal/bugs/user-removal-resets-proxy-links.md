# Removing one user closed the other users' subscribers on a proxy

**Found by** an independent tester (a model), as a lead from reading.

**Cause.** A node closed every proxy link when any user was removed, and a feed when the password that had opened it changed. All members do so at
about the same time, so no feed covered the gap.

**Fix.** A link lasts while any of its users is valid, and a feed while any of them may read. The streams of a removed password are closed as
before. If a node refuses a new filter, the proxy tries its next credential on the same stream. No cost.

**Test.** `test_removal_of_a_user_costs_other_subscribers_no_message`.
