# Preloaded ahead of the sanitizer runtime, so it must not depend on that runtime.
add_library(fault_injection MODULE fault_injection.cpp)
target_compile_options(fault_injection PRIVATE -fno-sanitize=all)
target_link_options(fault_injection PRIVATE -fno-sanitize=all)

# The server with glibc's allocator, for clock faults: libfaketime and jemalloc call each other
# while they initialize, and deadlock.
add_executable(slotkv-server-glibc-malloc ${PROJECT_SOURCE_DIR}/src/server/main.cpp)
target_link_libraries(slotkv-server-glibc-malloc PRIVATE slotkv_server)
