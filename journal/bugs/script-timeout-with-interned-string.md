# A script's time limit went unchecked if a large string was already interned

**Found by** an independent tester (a model). A script that compared a 7 MB argument ran for a minute, if the previous script had
received the same bytes.

**Cause.** The number of instructions between two clock readings follows from the largest object, which only an allocation of the
running script raised. Lua reuses an equal string that is still in the heap. Raising the size in `lua_pushlstring` would miss the
same case for `..`, whose buffer also outlives a script.

**Fix.** The allocator counts the heap's blocks by size, and a script starts with the largest. That covers constants too, so the
size of the source no longer matters.

**Cost.** A state that retains a block of over 256 KiB is discarded, so that later scripts are not slowed. The next script then
creates an interpreter and compiles its source again.

**Test.** `test_time_limit_holds_for_a_string_that_an_earlier_script_has_left` in `tests/integration/test_scripts.py`, for an
argument and for a concatenation.
