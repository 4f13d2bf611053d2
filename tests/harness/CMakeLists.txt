# Preloaded ahead of the sanitizer runtime, so they must not depend on that runtime.
foreach(library fault_injection clock_faults)
  add_library(${library} MODULE ${library}.cpp)
  target_compile_options(${library} PRIVATE -fno-sanitize=all)
  target_link_options(${library} PRIVATE -fno-sanitize=all)
endforeach()
target_sources(fault_injection PRIVATE write_journal.cpp)
# Its static C++ runtime must not replace the one of the program that preloads it.
target_link_options(fault_injection PRIVATE LINKER:--exclude-libs,ALL)

# The server with glibc's allocator, for clock faults: libfaketime and jemalloc call each other
# while they initialize, and deadlock.
add_executable(slotkv-server-glibc-malloc ${PROJECT_SOURCE_DIR}/src/server/main.cpp)
target_link_libraries(slotkv-server-glibc-malloc PRIVATE slotkv_server)
