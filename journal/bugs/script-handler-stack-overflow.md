# A nesting error that repeats in an `xpcall` handler overflowed the C stack

**Found by** an independent tester (a model). `xpcall(f, f)`, where `f` fails at the nesting limit of `cjson`, `cmsgpack` or
a pattern, ended the process with SIGSEGV.

**Cause.** The limit of 1,000 levels counts one call. The handler runs on top of those frames, and Lua repeats a failing handler
about 200 times.

**Fix.** A handler is the only Lua code that runs inside these recursions, which use raw table access. `begin_message_handler`
measures the C stack and aborts the script beyond 3 MiB. Counting handlers instead would depend on the size of each
library's frames. The 200 nested `gsub` callbacks that Lua allows take about 1.7 MiB, and still end with Lua's own error.

**Test.** `test_nesting_error_that_repeats_in_its_message_handler_gets_a_reply` in `tests/integration/test_scripts.py`.
