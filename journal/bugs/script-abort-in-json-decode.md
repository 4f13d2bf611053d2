# A script limit inside `xpcall(cjson.decode)` aborted the server

**Found by** an independent tester (a model). A script that reached its time or memory limit in `cjson.decode`, under
`xpcall`, ended the process with SIGABRT. A retry on the next primary stopped the shard.

**Cause.** While cjson parses, the limiter admits every allocation, because the parser would leak its buffer if one failed.
Lua runs a message handler before it unwinds, so that mode was still on in the handler. An abort relies on a failing
allocation, so it fell through to `std::abort`. The handler could also allocate without any limit.

**Fix.** `begin_message_handler` and `abort_script` both end the parser mode. cjson has freed its buffer by then. No cost.

**Test.** `test_limit_inside_a_message_handler_of_the_json_parser_rolls_back` in `tests/integration/test_scripts.py`.
