# `SSCAN` repeated members of a shrunken set across a restart

**Found by** an independent tester (a model). An iteration over 100 members returned 130.

**Cause.** A large collection keeps its table when it shrinks, but a checkpoint or snapshot recreates it packed. A scan of a packed
collection ignored the cursor.

**Fix.** `CollectionScan::selects_element` omits the elements of a packed collection whose table position precedes the cursor, for
`HSCAN`, `SSCAN` and `ZSCAN`. No cost.

**Test.** `test_iteration_repeats_nothing_after_a_restart_has_packed_a_shrunken_collection` in `tests/integration/test_scan_cursors.py`.
