# One Lua table rehash exceeds the script time limit (open)

**Found by** two independent testers (models). A script stores 66,000 numbers that collide only in a table of 131,072 nodes. It
gets the error of the time limit after 3 to 7 s instead of 100 ms, and the node serves nothing meanwhile.

**Cause.** Lua 5.1 hashes numbers without a seed. Its `resize` inserts each key again through the collision chain, which is
quadratic. It neither allocates nor runs an instruction in that loop, so `ScriptLimiter` is not called.

**Options.** None was built.

| Option | Why not |
|---|---|
| Refuse a growth whose worst case exceeds the remaining time | The allocator sees only a size, which may also be a string's. At 2 ns for each comparison, 100 ms pays for 10,000 keys, so ordinary tables that take a millisecond would be refused |
| Judge by the time of the previous rehash | These keys are spread at every smaller size |
| Interrupt the rehash from a timer signal | The table is inconsistent then, and an exception cannot leave a signal handler safely |
| Count the collisions before admitting the allocation | It needs the table's address and Lua's private layout of tables |
| Seed the hash of numbers | This is the right fix, but `hashnum` is a static function, so it needs a fork of Lua |

**Test.** `test_rehash_of_colliding_numeric_keys_obeys_the_time_limit` is expected to fail.
