# One precompiled header, shared by all libraries. It holds only third-party headers, so no change
# to the project's sources invalidates it. See journal/compile-time.md.

file(CONFIGURE OUTPUT precompiled_headers.cpp CONTENT "")
add_library(precompiled_headers OBJECT ${PROJECT_BINARY_DIR}/precompiled_headers.cpp)
target_link_libraries(precompiled_headers PRIVATE header_libraries)
target_precompile_headers(
  precompiled_headers PRIVATE
  <algorithm> <array> <bitset> <charconv> <chrono> <cmath> <deque> <functional> <list> <map> <memory>
  <mutex> <numeric> <optional> <ranges> <set> <span> <string> <variant> <vector> <fmt/core.h>)

# GCC's precompiled header differs on every run, so its users would never hit the cache. With
# CCACHE_PCH_EXTSUM, ccache hashes the preprocessed text in the ".sum" file instead.
set_property(TARGET precompiled_headers PROPERTY CXX_COMPILER_LAUNCHER "")
set(header ${PROJECT_BINARY_DIR}/CMakeFiles/precompiled_headers.dir/cmake_pch.hxx)
add_custom_command(
  OUTPUT ${header}.gch.sum
  COMMAND ${CMAKE_CXX_COMPILER} -std=c++${CMAKE_CXX_STANDARD} -w -E -P -dD ${header}
          -o ${header}.gch.sum
  DEPENDS precompiled_headers $<TARGET_OBJECTS:precompiled_headers>)
add_custom_target(precompiled_headers_checksum DEPENDS ${header}.gch.sum)
