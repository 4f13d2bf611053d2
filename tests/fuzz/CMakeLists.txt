slotkv_add_library(fuzz slotkv_runtime slotkv_simulation slotkv_support)

if(SLOTKV_FUZZ)
  slotkv_add_program(slotkv-fuzz slotkv_fuzz)
  target_link_options(slotkv-fuzz PRIVATE -fsanitize=fuzzer)
else()
  # Keeps the entry point compiled and linted in builds without libFuzzer.
  add_library(fuzz_main OBJECT main.cpp)
  target_link_libraries(fuzz_main PRIVATE slotkv_fuzz)
endif()
