// Scripts reach the globals and the libraries only through empty proxy tables, whose protected
// metatables forward reads and refuse writes.

#include <cmath>

#include "scripting/lua_libraries.h"

extern "C" {
#include <lua-bitop.h>
}

namespace slotkv {
namespace {

int refuse_write(lua_State* lua) { raise_error(lua, "Attempt to modify a readonly table"); }

int refuse_unknown_global(lua_State* lua) {
  raise_error(lua, format_text("Script attempted to access nonexistent global variable '{}'",
                               sanitize_text(check_string(lua, 2))));
}

// math.random([[min,] max]). The original shares the process-wide state of rand().
int draw_random(lua_State* lua) {
  const double fraction = get_runtime(lua).random.draw_fraction();
  const int argument_count = lua_gettop(lua);
  if (argument_count == 0) {
    lua_pushnumber(lua, fraction);
    return 1;
  }
  if (argument_count > 2) {
    raise_error(lua, "wrong number of arguments");
  }
  const double min = argument_count == 2 ? luaL_checkint(lua, 1) : 1;
  const double max = luaL_checkint(lua, argument_count);
  luaL_argcheck(lua, min <= max, argument_count, "interval is empty");
  lua_pushnumber(lua, min + std::floor(fraction * (max - min + 1)));
  return 1;
}

int seed_random(lua_State* lua) {
  get_runtime(lua).random = Random(luaL_checkinteger(lua, 1));
  return 0;
}

void push_math_library(lua_State* lua) {
  open_library(lua, luaopen_math);
  set_function(lua, "random", draw_random);
  set_function(lua, "randomseed", seed_random);
  guard_field(lua, "max", guard_variadic_function);
  guard_field(lua, "min", guard_variadic_function);
}

// bit.tohex(value [, digit_count]) overruns its buffer if digit_count is INT32_MIN.
int guard_tohex(lua_State* lua) {
  if (!lua_isnone(lua, 2)) {
    lua_pushnumber(lua, std::fmax(-8, std::fmin(luaL_checknumber(lua, 2), 8)));
    lua_replace(lua, 2);
  }
  return call_guarded_function(lua);
}

void push_bit_library(lua_State* lua) {
  open_library(lua, luaopen_bit);
  guard_field(lua, "tohex", guard_tohex);
  for (const char* name : {"band", "bor", "bxor"}) {
    guard_field(lua, name, guard_variadic_function);
  }
}

int read_elapsed_seconds(lua_State* lua) {
  const Duration elapsed = get_runtime(lua).context->node.control.read_batch_duration();
  lua_pushnumber(lua, std::chrono::duration<double>(elapsed).count());
  return 1;
}

void push_os_library(lua_State* lua) {
  lua_newtable(lua);
  set_function(lua, "clock", read_elapsed_seconds);
}

void hide_string_metatable(lua_State* lua) {
  push_string(lua, "");
  lua_getmetatable(lua, -1);
  lua_pushboolean(lua, 0);
  lua_setfield(lua, -2, "__metatable");
  lua_pop(lua, 2);
}

}  // namespace

void make_read_only(lua_State* lua) {
  wrap_in_table(lua, "__index");
  set_function(lua, "__newindex", refuse_write);
  lua_pushboolean(lua, 0);
  lua_setfield(lua, -2, "__metatable");
  lua_newtable(lua);
  lua_insert(lua, -2);
  lua_setmetatable(lua, -2);
}

void refuse_unknown_fields(lua_State* lua) {
  lua_newtable(lua);
  set_function(lua, "__index", refuse_unknown_global);
  lua_setmetatable(lua, -2);
}

void open_sandbox(lua_State* lua) {
  const std::initializer_list<std::pair<const char*, void (*)(lua_State*)>> libraries = {
      {"coroutine", push_coroutine_library},
      {"table", push_table_library},
      {"string", push_string_library},
      {"math", push_math_library},
      {"os", push_os_library},
      {"bit", push_bit_library},
      {"cjson", push_json_library},
      {"cmsgpack", push_msgpack_library},
      {"struct", push_struct_library},
      {"server", push_server_library}};
  push_base_library(lua);
  const int globals_index = lua_gettop(lua);
  for (const auto& [name, push_library] : libraries) {
    push_library(lua);
    make_read_only(lua);
    lua_setfield(lua, globals_index, name);
  }
  lua_getfield(lua, globals_index, "server");
  lua_setfield(lua, globals_index, "redis");
  hide_string_metatable(lua);

  lua_pushvalue(lua, globals_index);
  refuse_unknown_fields(lua);
  make_read_only(lua);
  lua_pushvalue(lua, -1);
  lua_setfield(lua, globals_index, "_G");
  lua_replace(lua, LUA_GLOBALSINDEX);
}

int guard_variadic_function(lua_State* lua) {
  size_t total_bytes = 0;
  for (int index = lua_gettop(lua); index > 0; --index) {
    total_bytes += lua_type(lua, index) == LUA_TSTRING ? lua_objlen(lua, index) : 0;
  }
  LuaRuntime& runtime = get_runtime(lua);
  if (total_bytes > runtime.get_available_bytes()) {
    runtime.abort_script(lua, AbortReason::kMemory);
  }
  runtime.charge_work(lua, total_bytes);
  return call_guarded_function(lua);
}

void check_writable_table(lua_State* lua, int argument_index) {
  luaL_checktype(lua, argument_index, LUA_TTABLE);
  if (luaL_getmetafield(lua, argument_index, "__newindex") != 0) {
    if (lua_tocfunction(lua, -1) == refuse_write) {
      refuse_write(lua);
    }
    lua_pop(lua, 1);
  }
}

}  // namespace slotkv
