# Defines the library slotkv_<name> from the sources of the current directory, except main.cpp.
# The remaining arguments are its dependencies.
function(slotkv_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.h CMakeLists.txt)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(slotkv_${name} STATIC ${sources})
  set_target_properties(slotkv_${name} PROPERTIES LINKER_LANGUAGE CXX)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH include_root)
  target_include_directories(slotkv_${name} PUBLIC ${include_root})
  target_link_libraries(slotkv_${name} PUBLIC ${ARGN})
endfunction()

# Defines the program bin/<name> from main.cpp. The remaining arguments are its dependencies.
function(slotkv_add_program name)
  add_executable(${name} main.cpp)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
  target_link_libraries(${name} PRIVATE ${ARGN})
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
  add_test(NAME ${name} COMMAND ${name}_test)
endfunction()
