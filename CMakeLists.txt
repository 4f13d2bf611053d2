cmake_minimum_required(VERSION 3.25)
project(slotkv VERSION 0.5.0 LANGUAGES CXX)

option(SLOTKV_BUILD_TESTS "Build the tests and microbenchmarks" ON)
option(SLOTKV_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)
# `make build` runs both phases in build/optimized. Empty elsewhere, because with "use" every link
# recompiles its program. See journal/tick-cost.md.
set(SLOTKV_PROFILE "" CACHE STRING "Phase of profile-guided optimization: generate, use or empty")
option(SLOTKV_FUZZ "Instrument for libFuzzer and build slotkv-fuzz (needs Clang)" OFF)

include(cmake/compiler_options.cmake)
include(cmake/dependencies.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/targets.cmake)

# Each layer depends only on the layers before it.
foreach(layer util protocol storage rdb wal health replication topology placement transaction transfer pubsub
              config metrics commands scripting execution clients node proxy runtime server proxy_server
              launch supervisor)
  add_subdirectory(src/${layer})
endforeach()

add_subdirectory(tools)
include(cmake/packaging.cmake)

if(SLOTKV_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(benchmarks/log_sync)
  add_subdirectory(benchmarks/echo)
  add_subdirectory(benchmarks/slow_sync)
  add_subdirectory(benchmarks/null_shard)
  add_subdirectory(benchmarks/pubsub)
  add_subdirectory(benchmarks/storage)
endif()
