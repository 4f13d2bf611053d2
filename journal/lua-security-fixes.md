# The peers' security fixes to Lua 5.1

The first audit had read only the titles of these patches. This one read the changes to `deps/lua/src` in Valkey's history, and
compared each with Debian's `lua5.1` 5.1.5-9, `lua-cjson` 2.1.0 and the sandbox. None is reachable.

| Fix | Here |
|---|---|
| CVE-2025-49844: the parser's chunk name is collected | `compile_code` keeps the same interned string on the stack |
| CVE-2025-46817: the count of `unpack` overflows | `guard_unpack` computes it in 64 bits first. In `luaH_getnum`, `key - 1` wraps to a value beyond any array |
| CVE-2025-46818: scripts change the metatables of basic types | Only strings have one, which is hidden. `debug`, `newproxy`, `getfenv` and `setfenv` are absent |
| CVE-2025-46819: the lexer's count of `=` overflows | It needs 2 GiB of source. A string has at most 64 MiB, a quarter of the largest `max-script-memory` |
| CVE-2024-31449: `bit.tohex` overruns its buffer | `guard_tohex` clamps the digit count |
| CVE-2022-24834: `int` sizes in cjson | The text of `encode` is bounded by 256 MiB beforehand, and six times one string by 384 MiB |
| CVE-2014-5461: the stack of a vararg call | Debian has the patch |
| Fixes to `struct` and `cmsgpack` | Both libraries are our own |
| Bytecode | Refused in `compile_code` |

`test_known_memory_errors_of_lua_are_unreachable` in `tests/integration/test_scripts.py` runs the inputs that fit the limits.
