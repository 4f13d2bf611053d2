#include "scripting/lua_function_library.h"

#include <set>

#include "scripting/lua_libraries.h"
#include "scripting/lua_replies.h"

namespace slotkv {

struct LibraryRegistration {
  std::vector<FunctionSpec>& functions;
  std::set<std::string> lower_case_names;
  size_t total_bytes = 0;
};

namespace {

constexpr size_t kMaxFunctionCount = 4096;
constexpr int kCallbacksIndex = lua_upvalueindex(1);

std::string check_text(lua_State* lua, int index, const std::string& error) {
  if (lua_isstring(lua, index) == 0) {
    raise_error(lua, error);
  }
  return std::string(get_string(lua, index));
}

// Reads the array on top of the stack.
ScriptFlags read_flags(lua_State* lua) {
  if (!lua_istable(lua, -1)) {
    raise_error(lua,
                "flags argument to server.register_function must be a table representing function "
                "flags");
  }
  ScriptFlags flags = 0;
  for (int index = 1; lua_rawgeti(lua, -1, index), !lua_isnil(lua, -1); ++index) {
    get_runtime(lua).charge_instruction(lua);
    const std::optional<ScriptFlags> flag = find_script_flag(to_lower_case(get_string(lua, -1)));
    if (!flag) {
      raise_error(lua, "unknown flag given");
    }
    flags |= *flag;
    lua_pop(lua, 1);
  }
  lua_pop(lua, 1);
  return flags;
}

// Reads the table at index 1, and puts its callback at index 2.
FunctionSpec read_named_arguments(lua_State* lua) {
  if (!lua_istable(lua, 1)) {
    raise_error(lua,
                "calling server.register_function with a single argument is only applicable to Lua "
                "table (representing named arguments).");
  }
  FunctionSpec function;
  bool has_name = false;
  lua_pushnil(lua);
  for (lua_pushnil(lua); lua_next(lua, 1) != 0; lua_pop(lua, 1)) {
    get_runtime(lua).charge_instruction(lua);
    const std::string key = to_lower_case(check_text(
        lua, -2, "named argument key given to server.register_function is not a string"));
    const std::string error = key + " argument given to server.register_function must be a ";
    if (key == "function_name") {
      function.name = check_text(lua, -1, error + "string");
      has_name = true;
    } else if (key == "description") {
      function.description = check_text(lua, -1, error + "string");
    } else if (key == "flags") {
      function.flags = read_flags(lua);
    } else if (key != "callback") {
      raise_error(lua, "unknown argument given to server.register_function");
    } else if (lua_isfunction(lua, -1)) {
      lua_pushvalue(lua, -1);
      lua_replace(lua, 2);
    } else {
      raise_error(lua, error + "function");
    }
  }
  if (!has_name || lua_isnil(lua, 2)) {
    raise_error(lua, format_text("server.register_function must get a {} argument",
                                 has_name ? "callback" : "function name"));
  }
  return function;
}

int register_function(lua_State* lua) {
  LibraryRegistration* registration = get_runtime(lua).registration;
  if (registration == nullptr) {
    raise_error(lua, "server.register_function can only be called on FUNCTION LOAD command");
  }
  if (lua_gettop(lua) < 1 || lua_gettop(lua) > 2) {
    raise_error(lua, "wrong number of arguments to server.register_function");
  }
  FunctionSpec function =
      lua_gettop(lua) == 1
          ? read_named_arguments(lua)
          : FunctionSpec{
                check_text(lua, 1, "first argument to server.register_function must be a string")};
  if (!lua_isfunction(lua, 2)) {
    raise_error(lua, "second argument to server.register_function must be a function");
  }
  if (const Status status = check_identifier("Function", function.name); !status) {
    raise_error(lua, status.get_error().message.substr(4));
  }
  if (!registration->lower_case_names.insert(to_lower_case(function.name)).second) {
    raise_error(lua, "Function already exists in the library");
  }
  registration->total_bytes +=
      function.name.size() + (function.description ? function.description->size() : 0);
  if (registration->functions.size() == kMaxFunctionCount ||
      registration->total_bytes > kMaxScriptBytes) {
    raise_error(lua, format_text("a library may have {} functions, with {} bytes of names and "
                                 "descriptions",
                                 kMaxFunctionCount, kMaxScriptBytes));
  }
  push_string(lua, function.name);
  lua_pushvalue(lua, 2);
  lua_rawset(lua, kCallbacksIndex);
  registration->functions.push_back(std::move(function));
  return 0;
}

// Pushes the globals of a library's top level.
void push_loading_globals(lua_State* lua, int callbacks_index) {
  push_server_library(lua);
  remove_fields(lua, {"call", "pcall", "error_reply", "status_reply", "sha1hex", "setresp",
                      "set_repl", "replicate_commands"});
  lua_pushvalue(lua, callbacks_index);
  lua_pushcclosure(lua, register_function, 1);
  lua_setfield(lua, -2, "register_function");
  refuse_unknown_fields(lua);
  make_read_only(lua);
  wrap_in_table(lua, "server");
  lua_getfield(lua, -1, "server");
  lua_setfield(lua, -2, "redis");
  refuse_unknown_fields(lua);
}

}  // namespace

Status push_library_callbacks(lua_State* lua, const Script& library,
                              std::vector<FunctionSpec>& functions) {
  LuaRuntime& runtime = get_runtime(lua);
  lua_newtable(lua);
  const int callbacks_index = lua_gettop(lua);
  lua_getmetatable(lua, LUA_GLOBALSINDEX);
  const int metatable_index = lua_gettop(lua);
  lua_getfield(lua, metatable_index, "__index");
  if (!compile_code(lua, library.get_code(), "@user_function")) {
    return make_error("ERR Error compiling function: {}", get_reply_line(lua, -1));
  }
  push_loading_globals(lua, callbacks_index);

  // A failure before the globals are restored must not leave a usable state.
  const bool must_discard_state = std::exchange(runtime.must_discard_state, true);
  lua_setfield(lua, metatable_index, "__index");
  LibraryRegistration registration{functions};
  runtime.registration = &registration;
  const int status = lua_pcall(lua, 0, 0, 0);
  runtime.registration = nullptr;
  runtime.raise_if_aborted(lua);
  if (status != 0) {
    if (lua_istable(lua, -1)) {
      push_field_of_type(lua, "err", LUA_TSTRING);
    }
    return make_error("ERR Error registering functions: {}", get_reply_line(lua, -1));
  }
  lua_setfield(lua, metatable_index, "__index");
  runtime.must_discard_state = must_discard_state;
  lua_settop(lua, callbacks_index);
  return functions.empty() ? Status(Error{"ERR No functions registered"}) : Status{};
}

}  // namespace slotkv
