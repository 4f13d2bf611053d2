#pragma once

// Helpers for functions that Lua calls. The library is Lua's C++ build: an error is an exception,
// so it runs destructors, and any call that allocates can throw.

#include <cstdlib>
#include <lua.hpp>
#include <string_view>
#include <vector>

#include "commands/scripts/script_context.h"
#include "scripting/script_limiter.h"

namespace slotkv {

// Bounds the recursion over nested tables.
inline constexpr int kMaxTableDepth = 1000;

struct LibraryRegistration;

// The C++ data of one Lua state. Lua 5.1 has room for one pointer, which is its allocator's.
struct LuaRuntime : ScriptLimiter {
  // Set for each script.
  ScriptContext* context = nullptr;
  bool is_read_only = false;
  RespVersion resp_version = RespVersion::kResp2;
  Random random{0};
  LibraryRegistration* registration = nullptr;  // While the top level of a library runs.

  // A script has changed something that later scripts must not see, or that retains memory.
  bool must_discard_state = false;

  // Reused by server.call.
  std::vector<std::string_view> call_arguments;
  std::vector<SlotKey> call_keys;
  ByteBuffer call_reply;
};

inline LuaRuntime& get_runtime(lua_State* lua) {
  return static_cast<LuaRuntime&>(ScriptLimiter::get_instance(lua));
}

inline void push_string(lua_State* lua, std::string_view text) {
  lua_pushlstring(lua, text.data(), text.size());
}

// Returns an empty view unless the value is a string or a number.
inline std::string_view get_string(lua_State* lua, int index) {
  size_t size = 0;
  const char* data = lua_tolstring(lua, index, &size);
  return {data, size};
}

inline std::string_view check_string(lua_State* lua, int argument_index) {
  size_t size = 0;
  const char* data = luaL_checklstring(lua, argument_index, &size);
  return {data, size};
}

// Raises `message`, prefixed with the position of the calling script.
[[noreturn]] inline void raise_error(lua_State* lua, const std::string& message) {
  luaL_error(lua, "%s", message.c_str());
  std::abort();
}

// Pushes the field `name` of the table on top of the stack if it has the Lua type `type`.
// Otherwise pushes nothing and returns false. Ignores metatables.
inline bool push_field_of_type(lua_State* lua, std::string_view name, int type) {
  push_string(lua, name);
  lua_rawget(lua, -2);
  if (lua_type(lua, -1) == type) {
    return true;
  }
  lua_pop(lua, 1);
  return false;
}

// Replaces the value on top of the stack with the table {name = value}.
inline void wrap_in_table(lua_State* lua, const char* name) {
  lua_createtable(lua, 0, 1);
  lua_insert(lua, -2);
  lua_setfield(lua, -2, name);
}

// Sets a field of the table on top of the stack.
inline void set_function(lua_State* lua, const char* name, lua_CFunction function) {
  lua_pushcfunction(lua, function);
  lua_setfield(lua, -2, name);
}

inline void remove_fields(lua_State* lua, std::initializer_list<const char*> names) {
  for (const char* name : names) {
    lua_pushnil(lua);
    lua_setfield(lua, -2, name);
  }
}

// Pushes the table that a function such as luaopen_math creates.
inline void open_library(lua_State* lua, lua_CFunction opener) {
  lua_pushcfunction(lua, opener);
  lua_call(lua, 0, 1);
}

// Replaces the C function on top of the stack, which has at most one upvalue, with `guard`.
// `guard` has the same first upvalue and may use call_guarded_function.
inline void guard_function(lua_State* lua, lua_CFunction guard) {
  if (lua_getupvalue(lua, -1, 1) == nullptr) {
    lua_pushnil(lua);
  }
  lua_insert(lua, -2);
  lua_pushcclosure(lua, guard, 2);
}

// Applies guard_function to a field of the table on top of the stack.
inline void guard_field(lua_State* lua, const char* name, lua_CFunction guard) {
  lua_getfield(lua, -1, name);
  guard_function(lua, guard);
  lua_setfield(lua, -2, name);
}

// Runs the original function in the guard's stack frame, which preserves its error messages.
inline int call_guarded_function(lua_State* lua) {
  return lua_tocfunction(lua, lua_upvalueindex(2))(lua);
}

}  // namespace slotkv
