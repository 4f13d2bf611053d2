set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

find_program(CCACHE_PROGRAM ccache)
# ccache can rewrite the source paths in only one phase, and a profile identifies functions by path.
if(CCACHE_PROGRAM AND NOT SLOTKV_PROFILE)
  # ccache needs these settings to cache the users of a precompiled header.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_SLOPPINESS=pch_defines,time_macros CCACHE_PCH_EXTSUM=1
                                  ${CCACHE_PROGRAM})
endif()

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 reports false positives for these inside std::string and std::optional.
  add_compile_options(-Wno-restrict -Wno-stringop-overflow -Wno-maybe-uninitialized)
else()
  # Clang reports this inside the std::stable_sort of libstdc++ 12.
  add_compile_options(-Wno-deprecated-declarations)
endif()

if(SLOTKV_SANITIZE)
  add_compile_options(-O1 -g1 -fno-omit-frame-pointer -fsanitize=address,undefined
                      -fno-sanitize-recover=all)
  add_compile_definitions(_GLIBCXX_ASSERTIONS SLOTKV_SANITIZE)
  add_link_options(-fsanitize=address,undefined)
else()
  add_link_options(-static-libstdc++ -static-libgcc)
endif()

if(SLOTKV_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

if(SLOTKV_PROFILE)
  # The ordinary build enforces the warnings. A profile changes inlining, and so the false positives.
  add_compile_options(-Wno-error -Werror=coverage-mismatch)
endif()
if(SLOTKV_PROFILE STREQUAL "generate")
  add_compile_options(-fprofile-generate -g0)
  add_link_options(-fprofile-generate LINKER:--undefined=__gcov_dump)
elseif(SLOTKV_PROFILE STREQUAL "use")
  # Functions that the training does not run are still optimized for speed. Threads update the
  # counters without atomic operations, so the counts need correction.
  add_compile_options(-fprofile-use -fprofile-partial-training -fprofile-correction
                      -Wno-missing-profile)
  set(CMAKE_INTERPROCEDURAL_OPTIMIZATION ON)
  add_link_options(-Wno-stringop-overread) # A false positive in ReplyWriter::write_bulk_unsigned.
elseif(SLOTKV_PROFILE)
  message(FATAL_ERROR "SLOTKV_PROFILE is '${SLOTKV_PROFILE}', but must be generate, use or empty")
endif()
