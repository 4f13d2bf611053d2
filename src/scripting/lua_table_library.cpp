// The length of a sparse table and an index argument can be far larger than the table's memory, so
// loops over them charge their work.

#include "scripting/lua_libraries.h"

namespace slotkv {
namespace {

// Fills the elements of argument 1 from `gap_index` up to but excluding `end_index` with their
// neighbors in the direction of `end_index`.
void shift_elements(lua_State* lua, int gap_index, int end_index) {
  constexpr size_t kWorkPerElement = 1024;
  LuaRuntime& runtime = get_runtime(lua);
  const int step = end_index > gap_index ? 1 : -1;
  for (int index = gap_index; index != end_index; index += step) {
    runtime.charge_work(lua, kWorkPerElement);
    lua_rawgeti(lua, 1, index + step);
    lua_rawseti(lua, 1, index);
  }
}

int get_checked_length(lua_State* lua) {
  check_writable_table(lua, 1);
  const size_t length = lua_objlen(lua, 1);
  luaL_argcheck(lua, length < INT_MAX / 2, 1, "array too big");
  return static_cast<int>(length);
}

// table.insert(table, [index,] value)
int insert_element(lua_State* lua) {
  const int end_index = get_checked_length(lua) + 1;
  const int argument_count = lua_gettop(lua);
  if (argument_count != 2 && argument_count != 3) {
    raise_error(lua, "wrong number of arguments to 'insert'");
  }
  const int index = argument_count == 3 ? luaL_checkint(lua, 2) : end_index;
  if (index < end_index) {
    shift_elements(lua, end_index, index);
  }
  lua_rawseti(lua, 1, index);
  return 0;
}

// table.remove(table [, index])
int remove_element(lua_State* lua) {
  const int length = get_checked_length(lua);
  const int index = luaL_optint(lua, 2, length);
  if (index < 1 || index > length) {
    return 0;
  }
  lua_rawgeti(lua, 1, index);
  shift_elements(lua, index, length);
  lua_pushnil(lua);
  lua_rawseti(lua, 1, length);
  return 1;
}

// Compares with the C function in upvalue 1, or with the < operator if that is nil.
int compare_elements(lua_State* lua) {
  get_runtime(lua).charge_instruction(lua);
  if (lua_isnil(lua, lua_upvalueindex(1))) {
    lua_pushboolean(lua, lua_lessthan(lua, 1, 2));
  } else {
    lua_pushvalue(lua, lua_upvalueindex(1));
    lua_insert(lua, 1);
    lua_call(lua, 2, 1);
  }
  return 1;
}

// table.sort(table [, comparator]). The hook covers a comparator that is written in Lua.
int guard_sort(lua_State* lua) {
  get_checked_length(lua);
  lua_settop(lua, 2);
  if (lua_isnil(lua, 2) || lua_iscfunction(lua, 2) != 0) {
    lua_pushcclosure(lua, compare_elements, 1);
  }
  return call_guarded_function(lua);
}

}  // namespace

void push_table_library(lua_State* lua) {
  open_library(lua, luaopen_table);
  remove_fields(lua, {"foreach", "foreachi"});
  set_function(lua, "insert", insert_element);
  set_function(lua, "remove", remove_element);
  guard_field(lua, "sort", guard_sort);
}

}  // namespace slotkv
