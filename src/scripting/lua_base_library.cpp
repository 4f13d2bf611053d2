#include "scripting/lua_libraries.h"

namespace slotkv {
namespace {

// Compilation can take quadratic time, so the parser receives the code in small pieces.
const char* read_code_piece(lua_State* lua, void* remaining_code, size_t* piece_size) {
  constexpr size_t kPieceBytes = 256;
  get_runtime(lua).check_deadline(lua);
  std::string_view& code = *static_cast<std::string_view*>(remaining_code);
  const std::string_view piece = code.substr(0, kPieceBytes);
  code.remove_prefix(piece.size());
  *piece_size = piece.size();
  return piece.data();
}

// loadstring(code [, chunk_name])
int load_string(lua_State* lua) {
  const std::string_view code = check_string(lua, 1);
  if (compile_code(lua, code, luaL_optstring(lua, 2, code.data()))) {
    return 1;
  }
  lua_pushnil(lua);
  lua_insert(lua, -2);
  return 2;
}

// As in Valkey, pcall returns the message of an error table instead of the table.
int guard_pcall(lua_State* lua) {
  const int result_count = call_guarded_function(lua);
  get_runtime(lua).raise_if_aborted(lua);
  if (lua_toboolean(lua, 1) == 0 && lua_istable(lua, -1) &&
      push_field_of_type(lua, "err", LUA_TSTRING)) {
    lua_replace(lua, -2);
  }
  return result_count;
}

// Lua calls a failing message handler again with its own error. A C function would repeat without
// executing an instruction.
int call_message_handler(lua_State* lua) {
  get_runtime(lua).begin_message_handler(lua);
  lua_pushvalue(lua, lua_upvalueindex(1));
  lua_insert(lua, 1);
  lua_call(lua, 1, 1);
  return 1;
}

int guard_xpcall(lua_State* lua) {
  luaL_checkany(lua, 2);
  lua_settop(lua, 2);
  lua_pushcclosure(lua, call_message_handler, 1);
  const int result_count = call_guarded_function(lua);
  get_runtime(lua).raise_if_aborted(lua);
  return result_count;
}

int guard_rawset(lua_State* lua) {
  check_writable_table(lua, 1);
  return call_guarded_function(lua);
}

// The result count of unpack(table [, first [, last]]) can overflow an int.
int guard_unpack(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  const int64_t first = luaL_optint(lua, 2, 1);
  const int64_t last = luaL_optint(lua, 3, static_cast<int>(lua_objlen(lua, 1)));
  if (last - first >= LUAI_MAXCSTACK) {
    raise_error(lua, "too many results to unpack");
  }
  return call_guarded_function(lua);
}

// Options that tune the collector would outlast the script, so they do nothing.
int guard_collectgarbage(lua_State* lua) {
  get_runtime(lua).check_deadline(lua);
  const std::string_view option = luaL_optstring(lua, 1, "collect");
  if (option == "stop" || option == "setpause" || option == "setstepmul") {
    lua_pushinteger(lua, 0);
    return 1;
  }
  return call_guarded_function(lua);
}

// Runs the guarded function, which resumes the coroutine at `thread_index`.
int resume_thread(lua_State* lua, int thread_index) {
  struct ThreadRestorer {
    lua_State* thread;
    ~ThreadRestorer() { get_runtime(thread).set_running_thread(thread); }
  };
  lua_State* thread = lua_tothread(lua, thread_index);
  luaL_argcheck(lua, thread != nullptr, 1, "coroutine expected");
  // Each switch restarts the instruction count, so each reads the clock.
  LuaRuntime& runtime = get_runtime(lua);
  runtime.check_deadline(lua);
  const ThreadRestorer restorer{lua};
  runtime.set_running_thread(thread);
  const int result_count = call_guarded_function(lua);
  runtime.check_deadline(lua);
  return result_count;
}

int guard_resume(lua_State* lua) { return resume_thread(lua, 1); }

int guard_wrapped_coroutine(lua_State* lua) { return resume_thread(lua, lua_upvalueindex(1)); }

int guard_wrap(lua_State* lua) {
  call_guarded_function(lua);
  guard_function(lua, guard_wrapped_coroutine);
  return 1;
}

}  // namespace

bool compile_code(lua_State* lua, std::string_view code, const char* chunk_name) {
  if (code.starts_with(LUA_SIGNATURE[0])) {
    push_string(lua, "loading bytecode is not allowed");
    return false;
  }
  // The parser of Lua 5.1 does not protect the chunk name from the collector.
  lua_pushstring(lua, chunk_name);
  const int status = lua_load(lua, read_code_piece, &code, chunk_name);
  get_runtime(lua).raise_if_aborted(lua);
  lua_remove(lua, -2);
  return status == 0;
}

void push_base_library(lua_State* lua) {
  lua_pushcfunction(lua, luaopen_base);
  lua_call(lua, 0, 0);
  lua_pushvalue(lua, LUA_GLOBALSINDEX);
  // Without newproxy a script cannot create a finalizer, in which Lua would disable the hook.
  remove_fields(lua, {"dofile", "getfenv", "load", "loadfile", "newproxy", "print", "setfenv"});
  set_function(lua, "loadstring", load_string);
  guard_field(lua, "collectgarbage", guard_collectgarbage);
  guard_field(lua, "pcall", guard_pcall);
  guard_field(lua, "rawset", guard_rawset);
  guard_field(lua, "unpack", guard_unpack);
  guard_field(lua, "xpcall", guard_xpcall);
}

void push_coroutine_library(lua_State* lua) {
  lua_getglobal(lua, "coroutine");
  guard_field(lua, "resume", guard_resume);
  guard_field(lua, "wrap", guard_wrap);
}

}  // namespace slotkv
