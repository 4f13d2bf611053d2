# Defines the library slotkv_<name> from the sources of the current directory, except main.cpp.
# The remaining arguments are its dependencies. With UNITY, the sources of each directory form one
# translation unit, so their file-local names must differ.
function(slotkv_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG UNITY "" "")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH include_root)
  add_library(slotkv_${name} STATIC ${sources})
  target_include_directories(slotkv_${name} PUBLIC ${include_root})
  target_link_libraries(slotkv_${name} PUBLIC ${ARG_UNPARSED_ARGUMENTS})
  target_precompile_headers(slotkv_${name} REUSE_FROM precompiled_headers)
  add_dependencies(slotkv_${name} precompiled_headers_checksum)
  set_target_properties(slotkv_${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF
                                                  UNITY_BUILD ${ARG_UNITY} UNITY_BUILD_MODE GROUP)
  foreach(source ${sources})
    cmake_path(GET source PARENT_PATH directory)
    cmake_path(GET directory FILENAME group)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()

  # Never built. It gives clang-tidy and clangd one command for each source, without GCC's
  # precompiled header, so they also report a missing #include.
  add_library(slotkv_${name}_analysis OBJECT EXCLUDE_FROM_ALL ${sources})
  target_link_libraries(slotkv_${name}_analysis PUBLIC slotkv_${name} ${ARG_UNPARSED_ARGUMENTS})
endfunction()

# Defines the program bin/<name> from main.cpp. The remaining arguments are its dependencies.
function(slotkv_add_program name)
  add_executable(${name} main.cpp)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
  target_link_libraries(${name} PRIVATE ${ARGN})
endfunction()

# The same for a program that runs nodes.
function(slotkv_add_server_program name)
  slotkv_add_program(${name} ${ARGN})
  if(NOT SLOTKV_SANITIZE)
    target_link_libraries(${name} PRIVATE jemalloc_archive)
  endif()
endfunction()

# Defines and registers the GoogleTest program <name>_test from the sources in `directory`.
# The remaining arguments are its dependencies.
function(slotkv_add_test name directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                ${PROJECT_BINARY_DIR}/tests/bin)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  # CTest runs the shards in parallel.
  set(shard_count 8)
  foreach(shard RANGE 1 ${shard_count})
    math(EXPR shard_index "${shard} - 1")
    add_test(NAME ${name}/${shard} COMMAND ${name}_test --gtest_brief=1)
    set_tests_properties(${name}/${shard} PROPERTIES
      ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${shard_index}")
  endforeach()
endfunction()
