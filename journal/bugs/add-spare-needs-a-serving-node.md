# `add-spare` could not run in a disaster

**Found by** an independent tester (a model), on 0.4.0. With no quorum left, step 2 of the recovery procedure waited for its whole
timeout.

**Cause.** The command first waited for the map of a serving node.

**Fix.** `add-spare` and `list-spares` merge the maps of all running nodes if none serves.

**Cost.** One request to each node, only while none serves.

**Tests.** `test_recover_skips_outdated_spares` adds its spares after the loss.
