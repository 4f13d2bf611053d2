add_subdirectory(harness)
add_subdirectory(support)
add_subdirectory(simulation)
add_subdirectory(fuzz)

# tests/unit/<name> tests the library slotkv_<name>.
file(GLOB unit_directories CONFIGURE_DEPENDS LIST_DIRECTORIES true unit/*)
foreach(directory ${unit_directories})
  cmake_path(GET directory FILENAME name)
  slotkv_add_test(${name} ${directory} slotkv_${name} slotkv_support)
endforeach()
target_link_libraries(scripting_test PRIVATE lua_archives)
target_link_libraries(node_test PRIVATE slotkv_simulation)
target_link_libraries(proxy_test PRIVATE slotkv_simulation)
target_link_libraries(server_test PRIVATE slotkv_simulation)

foreach(version 1 2)
  file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_SOURCE_DIR}/data/format_v${version}.tar.xz
       DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/data)
endforeach()
target_compile_definitions(node_test PRIVATE SLOTKV_TEST_DATA="${CMAKE_CURRENT_BINARY_DIR}/data")
