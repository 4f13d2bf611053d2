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
target_link_libraries(node_test PRIVATE slotkv_simulation)
