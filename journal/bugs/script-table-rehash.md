# One Lua table rehash exceeds the script time limit

**Found by** two independent testers (models). A script stores 66,000 numbers that collide only in a table of 131,072 nodes. It
gets the error of the time limit after 3 to 7 s instead of 100 ms, and the node serves nothing meanwhile.

**Cause.** Lua 5.1 hashes numbers without a seed. Its `resize` inserts each key again through the collision chain, which is
quadratic. It neither allocates nor runs an instruction in that loop, so `ScriptLimiter` is not called.

**Fix.** Lua allocates the new nodes before it changes the old ones, so a refusal there is safe. Linker wrappers around its three
insertion functions tell `ScriptLimiter` which table grows. The limiter counts the pairs of keys that will collide, and ends the script
with the error of the time limit if they do not fit into the remaining time at 1 ns each. That covers strings and objects as keys too. A comparison
takes 1.5 to 3 ns, so an admitted rehash can still exceed the limit by a small factor, but no script is ended that could finish.

**A mistake in the first version.** It also counted the integer keys that the rehash moves to the array part, which all seemed to collide
in the few remaining nodes. Another tester (a model) got a false timeout by filling a table from its last index.
`PredictsTheCollisionsOfRandomTables` now compares every prediction with the library's result.

**Cost.** One more pass over a table of at least 512 nodes at each rehash, and a dependency on the private layout of Lua 5.1's tables,
which a test compares with the library's own chains.

| Other option | Why not |
|---|---|
| Refuse a growth whose worst case exceeds the remaining time | The allocator sees only a size, which may also be a string's. At 2 ns for each comparison, 100 ms pays for 10,000 keys, so ordinary tables that take a millisecond would be refused |
| Judge by the time of the previous rehash | These keys are spread at every smaller size |
| Interrupt the rehash from a timer signal | The table is inconsistent then, and an exception cannot leave a signal handler safely |
| Seed the hash of numbers | `hashnum` is a static function, so it needs a fork of Lua |

**Test.** `test_rehash_of_colliding_numeric_keys_obeys_the_time_limit`, and `ScriptLimiterTest.RefusesARehashThatWouldEndAfterTheDeadline`.
