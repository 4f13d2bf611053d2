#include "scripting/lua_interpreter.h"

#include "scripting/interpreter_factory.h"
#include "scripting/lua_function_library.h"
#include "scripting/lua_libraries.h"
#include "scripting/lua_replies.h"

namespace slotkv {
namespace {

// Bounds the garbage and the compiled functions, of evicted scripts too, that a state retains.
constexpr size_t kMaxRetainedBytes = 8 * kMiB;
// A larger block would make later scripts read the clock after every few instructions.
constexpr size_t kMaxRetainedBlockBytes = 256 * kKiB;

// The upvalues of run_task.
constexpr int kGlobalsIndex = lua_upvalueindex(1);
constexpr int kFunctionsIndex = lua_upvalueindex(2);  // By script ID. For a library, its callbacks.
constexpr int kErrorHandlerIndex = lua_upvalueindex(3);

struct Task {
  const Script& script;
  const ScriptCall* call;  // Null if the script is only compiled.
  ReplyWriter* reply;
  std::vector<FunctionSpec>* functions;  // Not null if a library is only examined.
  Status status;
};

std::string describe_error_value(lua_State* lua) {
  switch (lua_type(lua, -1)) {
    case LUA_TTABLE:
      return push_field_of_type(lua, "err", LUA_TSTRING) ? get_reply_line(lua, -1)
                                                         : "ERR unknown error";
    case LUA_TSTRING:
    case LUA_TNUMBER:
      return "ERR " + get_reply_line(lua, -1);
    case LUA_TBOOLEAN:
      return lua_toboolean(lua, -1) != 0 ? "ERR true" : "ERR false";
    default:
      return format_text("ERR {}", luaL_typename(lua, -1));
  }
}

// Converts an uncaught error to the text of its reply, while the failed call is on the stack.
int format_uncaught_error(lua_State* lua) {
  std::string message = describe_error_value(lua);
  lua_Debug frame;
  for (int level = 1; lua_getstack(lua, level, &frame) != 0; ++level) {
    if (lua_getinfo(lua, "Sl", &frame) != 0 && frame.currentline > 0) {
      message += format_text(" script: on {}:{}.", sanitize_text(frame.source), frame.currentline);
      break;
    }
  }
  push_string(lua, message);
  return 1;
}

// Pushes the compiled function of a script, or the table of a library's callbacks.
Status push_compiled_script(lua_State* lua, const Script& script, bool is_library) {
  const auto id = static_cast<double>(script.id);
  lua_pushnumber(lua, id);
  lua_rawget(lua, kFunctionsIndex);
  if (lua_isnil(lua, -1)) {
    if (is_library) {
      std::vector<FunctionSpec> functions;
      SLOTKV_RETURN_IF_ERROR(push_library_callbacks(lua, script, functions));
    } else if (!compile_code(lua, script.get_code(), "@user_script")) {
      return make_error("ERR Error compiling script (new function): {}", get_reply_line(lua, -1));
    }
    lua_pushnumber(lua, id);
    lua_pushvalue(lua, -2);
    lua_rawset(lua, kFunctionsIndex);
  }
  return {};
}

void push_array(lua_State* lua, Arguments elements) {
  lua_createtable(lua, static_cast<int>(elements.size()), 0);
  int index = 0;
  for (const std::string_view element : elements) {
    push_string(lua, element);
    lua_rawseti(lua, -2, ++index);
  }
}

// Does everything that can allocate, inside a protected call.
int run_task(lua_State* lua) {
  Task& task = *static_cast<Task*>(lua_touserdata(lua, 1));
  get_runtime(lua).check_deadline(lua);
  lua_pushvalue(lua, kErrorHandlerIndex);
  const int handler_index = lua_gettop(lua);
  if (task.functions != nullptr) {
    task.status = push_library_callbacks(lua, task.script, *task.functions);
    return 0;
  }
  const bool is_library = task.call != nullptr && !task.call->function_name.empty();
  task.status = push_compiled_script(lua, task.script, is_library);
  if (!task.status || task.call == nullptr) {
    return 0;
  }
  if (is_library) {
    push_string(lua, task.call->function_name);
    lua_rawget(lua, -2);
  }
  push_array(lua, task.call->keys);
  push_array(lua, task.call->arguments);
  if (is_library) {  // It gets the arrays as arguments, and must not see those of an earlier
                     // script.
    lua_pushnil(lua);
    lua_pushnil(lua);
  }
  lua_setfield(lua, kGlobalsIndex, "ARGV");
  lua_setfield(lua, kGlobalsIndex, "KEYS");
  const int status = lua_pcall(lua, is_library ? 2 : 0, 1, handler_index);
  get_runtime(lua).raise_if_aborted(lua);
  if (status == 0) {
    write_value(lua, *task.reply);
  } else {
    task.status = make_error("{}{}", status == LUA_ERRRUN ? "" : "ERR ", get_string(lua, -1));
  }
  return 0;
}

}  // namespace

LuaInterpreter::LuaInterpreter() : lua_(runtime_.create_state()) {
  open_sandbox(lua_);
  lua_newtable(lua_);
  lua_pushcfunction(lua_, format_uncaught_error);
  lua_pushcclosure(lua_, run_task, 3);  // Stays at stack index 1.
}

LuaInterpreter::~LuaInterpreter() { lua_close(lua_); }

Status LuaInterpreter::compile_script(const Script& script, ScriptContext& context) {
  return run_protected(script, context, nullptr, nullptr);
}

Result<std::vector<FunctionSpec>> LuaInterpreter::list_functions(const Script& library,
                                                                 ScriptContext& context) {
  std::vector<FunctionSpec> functions;
  SLOTKV_RETURN_IF_ERROR(run_protected(library, context, nullptr, nullptr, &functions));
  return functions;
}

Status LuaInterpreter::run_script(const ScriptCall& call, ScriptContext& context,
                                  ReplyWriter& reply) {
  runtime_.is_read_only = call.is_read_only;
  runtime_.resp_version = RespVersion::kResp2;
  runtime_.random = Random(context.random());
  return run_protected(call.script, context, &call, &reply);
}

bool LuaInterpreter::is_reusable() const {
  return !runtime_.must_discard_state && get_memory_bytes() <= kMaxRetainedBytes &&
         runtime_.find_largest_block_bytes() <= kMaxRetainedBlockBytes;
}

Status LuaInterpreter::run_protected(const Script& script, ScriptContext& context,
                                     const ScriptCall* call, ReplyWriter* reply,
                                     std::vector<FunctionSpec>* functions) {
  const NodeServices& node = context.node;
  const Duration timeout = std::min(node.settings.scripts.timeout, node.settings.execution_timeout);
  const size_t max_bytes = node.settings.scripts.max_memory_bytes;
  Task task{script, call, reply, functions};
  runtime_.context = &context;
  runtime_.begin_script(node.control, context.start_time + timeout, max_bytes);
  lua_pushvalue(lua_, 1);
  lua_pushlightuserdata(lua_, &task);
  const int status = lua_pcall(lua_, 1, 0, 0);
  const AbortReason abort_reason = runtime_.end_script();
  if (abort_reason == AbortReason::kTimeout) {
    runtime_.must_discard_state = true;
    task.status = make_error(
        "ERR Script rolled back: it exceeded the time limit of {} ms ({})", timeout / 1ms,
        timeout < node.settings.scripts.timeout ? "execution-timeout-ms" : "script-timeout-ms");
  } else if (abort_reason == AbortReason::kMemory) {
    runtime_.must_discard_state = true;
    task.status = make_error(
        "ERR Script rolled back: it exceeded the memory limit of {} bytes (max-script-memory), or "
        "a quarter of that in one string or table",
        max_bytes);
  } else if (abort_reason == AbortReason::kStack) {
    runtime_.must_discard_state = true;
    task.status = make_error(
        "ERR Script rolled back: it exceeded the stack limit of {} bytes in nested xpcall message "
        "handlers",
        ScriptLimiter::kMaxStackBytes);
  } else if (status != 0) {
    task.status = Error{"ERR " + get_reply_line(lua_, -1)};
  }
  lua_settop(lua_, 1);
  return task.status;
}

std::unique_ptr<ScriptInterpreter> create_lua_interpreter() {
  return std::make_unique<LuaInterpreter>();
}

}  // namespace slotkv
