# Compile time

A fresh `make run` took 13.5 minutes on two shared cores, nearly all of it compiling. The three
programs had 312 sources and took 984 CPU-seconds on eight otherwise idle cores, without ccache.

The first guess, CLI11, JSON and spdlog, was wrong. Their eight sources are the slowest, at 8 to 19 s
each, but only a tenth of the total. The rest was a fixed cost of 1 to 2 s in every source:

- With `FMT_HEADER_ONLY`, `<fmt/core.h>` includes and instantiates all of fmt. `util/result.h` brought
  it into nearly every source, although only `util/text.cpp` formats anything.
- The C++20 standard headers take about half a second to parse.

## Each change

CPU-seconds for a sample of the sources, one run each. Single files vary by 20% between runs.

| Variant | 16 sources | 19 other sources |
|---|---|---|
| Before | 32.8 | 49.8 |
| fmt compiled once | 25.7 | |
| Also a precompiled header of 14 common headers | 18.8 | 31.4 |
| With 9 more headers in it, including xxhash and Boost.PFR | | 31.2 |
| Also `<filesystem>`, `<thread>` and Boost's containers | | 31.8 |
| Also without GCC's garbage collection (`ggc-min-heapsize`) | | 30.9 |
| Also without `-g1` | | 29.8 |
| With `-g1` and `-O1` | | 26.5 |

So a larger precompiled header gains nothing, and line tables are nearly free. fmt and the precompiled
header together fall short of a half.

A unity build of everything, 12 sources to a unit and with fmt compiled once, took 316 CPU-seconds,
but 8 units failed on repeated file-local names. It would also change inlining on the request path,
slow each incremental build, and move the name collisions whenever a file is added.

## Choice

fmt is compiled once, and all libraries share one precompiled header. Only the tools are unity builds,
with one unit for each directory: they had no collisions, and fell from over 330 s to 113 s. The
server's sources compile separately, with the same options as before.

| | CPU-seconds | Elapsed on 8 cores |
|---|---|---|
| Before | 984 | 127 s |
| After | 415 | 62 s |
| Later, with 335 sources and the machine's other cores overloaded | 507 | 73 s |

Each row is one run. The second stopped before the link of `slotkv-bench`, on the warning below.

## What broke

- **ccache.** GCC's precompiled header differs on every run, and ccache hashes it. Caching the header
  itself was unreliable: a second clone missed 166 of 243 compilations, and relaxing ccache's timestamp
  checks did not help. With `pch_external_checksum` and the preprocessed text as the checksum, a second
  clone hit 21 of 21.
- **clang-tidy** cannot read GCC's precompiled header, and a unity build has no command for each source.
  Each library therefore has a twin target that is never built and supplies `compile_commands.json`.
- **GCC 12** reported `-Wstringop-overflow` inside `std::string` for `text = "1"` and for an `insert`.
  It is the false positive for which `-Wrestrict` was already off.
