# Third-party code is header-only or linked statically, so the programs need only glibc.

find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)

# Defines the interface target `target`, which links the static archives named after it.
function(slotkv_import_archives target)
  add_library(${target} INTERFACE)
  foreach(archive ${ARGN})
    find_library(${archive}_ARCHIVE lib${archive}.a REQUIRED)
    target_link_libraries(${target} INTERFACE ${${archive}_ARCHIVE})
  endforeach()
endfunction()

slotkv_import_archives(jemalloc_archive jemalloc_pic)
slotkv_import_archives(openssl_archives ssl crypto)
# The C++ build of Lua raises errors as exceptions. The C build's longjmp would skip destructors.
slotkv_import_archives(lua_archives lua5.1-cjson lua5.1-bitop lua5.1-c++)
# ScriptLimiter limits the time of interning strings and rehashing tables through these wrappers.
target_link_options(
  lua_archives INTERFACE LINKER:--wrap=lua_pushlstring
  LINKER:--wrap=_Z8luaH_setP9lua_StateP5TablePK10lua_TValue
  LINKER:--wrap=_Z11luaH_setnumP9lua_StateP5Tablei
  LINKER:--wrap=_Z11luaH_setstrP9lua_StateP5TableP7TString)
find_path(LUA_INCLUDE_DIRECTORY lua-cjson.h PATH_SUFFIXES lua5.1 REQUIRED)
target_include_directories(lua_archives SYSTEM INTERFACE ${LUA_INCLUDE_DIRECTORY})

add_library(header_libraries INTERFACE)
target_compile_definitions(header_libraries INTERFACE SPDLOG_FMT_EXTERNAL XXH_INLINE_ALL)
target_link_libraries(header_libraries INTERFACE Boost::headers Threads::Threads)

if(SLOTKV_BUILD_TESTS)
  find_package(GTest REQUIRED)
endif()
