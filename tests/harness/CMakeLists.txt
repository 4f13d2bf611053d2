# Preloaded ahead of the sanitizer runtime, so it must not depend on that runtime.
add_library(fault_injection MODULE fault_injection.cpp)
target_compile_options(fault_injection PRIVATE -fno-sanitize=all)
target_link_options(fault_injection PRIVATE -fno-sanitize=all)
