// The table that scripts know as `server` and as `redis`.

#include <cmath>

#include "commands/compatible_version.h"
#include "protocol/double_text.h"
#include "scripting/lua_libraries.h"
#include "scripting/lua_replies.h"
#include "util/log.h"
#include "util/sha1.h"
#include "util/warning_throttle.h"

namespace slotkv {
namespace {

constexpr int kLogNotice = 2;
constexpr int kLogWarning = 3;
constexpr int kReplicateAll = 3;

int push_error_table(lua_State* lua, std::string_view message) {
  push_string(lua, message);
  wrap_in_table(lua, "err");
  return 1;
}

int raise_error_table(lua_State* lua, std::string_view message) {
  push_error_table(lua, message);
  return lua_error(lua);
}

// Lua's own conversion keeps only 14 digits.
void convert_number_argument(lua_State* lua, int index) {
  const double value = lua_tonumber(lua, index);
  if (std::abs(value) <= 0x1p62 && value == std::trunc(value)) {
    push_string(lua, std::to_string(static_cast<int64_t>(value)));
  } else {
    push_string(lua, DoubleText(value).get_view());
  }
  lua_replace(lua, index);
}

// Applies the limits that the request parser applies to a client. The views point into Lua strings.
Status collect_arguments(lua_State* lua, const NodeSettings& settings,
                         std::vector<std::string_view>& arguments) {
  const int argument_count = lua_gettop(lua);
  if (argument_count == 0) {
    return Error{"ERR Please specify at least one argument for this call"};
  }
  arguments.clear();
  size_t total_bytes = 0;
  for (int index = 1; index <= argument_count; ++index) {
    const int type = lua_type(lua, index);
    if (type == LUA_TNUMBER) {
      convert_number_argument(lua, index);
    } else if (type != LUA_TSTRING) {
      return Error{"ERR Command arguments must be strings or integers"};
    }
    const size_t size = arguments.emplace_back(get_string(lua, index)).size();
    if (size > settings.requests.max_argument_bytes) {
      return make_error("ERR argument {} has {} bytes, which exceeds the limit of {} bytes", index,
                        size, settings.requests.max_argument_bytes);
    }
    total_bytes += size;
  }
  const size_t max_bytes =
      std::min(settings.requests.max_request_bytes, settings.scripts.max_memory_bytes);
  if (total_bytes > max_bytes) {
    return make_error("ERR the arguments have {} bytes, which exceeds the limit of {} bytes",
                      total_bytes, max_bytes);
  }
  return {};
}

Result<Request> resolve_call(lua_State* lua, LuaRuntime& runtime) {
  const NodeServices& node = runtime.context->node;
  SLOTKV_RETURN_IF_ERROR(collect_arguments(lua, node.settings, runtime.call_arguments));
  const Arguments arguments = runtime.call_arguments;
  runtime.call_keys.clear();
  const CommandSpec* command =
      resolve_command(arguments, node.keyspace.get_hasher(), runtime.call_keys);
  if (command == nullptr) {
    command = find_requested_command(arguments);
    if (command == nullptr) {
      const bool has_subcommand = arguments.size() > 1 && !find_subcommands(arguments[0]).empty();
      return make_error("ERR Unknown command called from script: '{}{}'",
                        sanitize_text(arguments[0]),
                        has_subcommand ? " " + sanitize_text(arguments[1]) : "");
    }
    return command->accepts_argument_count(arguments.size())
               ? describe_invalid_request(arguments)
               : Error{"ERR Wrong number of args calling command from script"};
  }
  if (!command->is_allowed_in_script()) {
    return Error{"ERR This Valkey command is not allowed from script"};
  }
  if (const Session& session = runtime.context->session; !session.is_permitted(*command)) {
    return make_error("ERR ACL failure in script: {}", session.describe_denial(*command));
  }
  if (runtime.is_read_only && (command->is_write() || command->is_publication())) {
    return Error{"ERR Write commands are not allowed from read-only scripts."};
  }
  return Request{command, arguments, runtime.call_keys};
}

// Runs the command in the arguments and pushes its reply. Returns false if that is an error.
bool run_command(lua_State* lua) {
  LuaRuntime& runtime = get_runtime(lua);
  runtime.check_deadline(lua);
  const Result<Request> request = resolve_call(lua, runtime);
  if (!request) {
    push_error_table(lua, request.get_error().message);
    return false;
  }
  runtime.call_reply.clear();
  ReplyWriter reply(runtime.call_reply, runtime.resp_version, runtime.get_available_bytes());
  if (!runtime.context->host.run_command(*request, reply)) {
    runtime.abort_script(lua, AbortReason::kHost);
  }
  if (reply.has_overflowed()) {
    runtime.abort_script(lua, AbortReason::kMemory);
  }
  lua_settop(lua, 0);
  std::string_view encoded = runtime.call_reply.get_view();
  push_reply(lua, encoded);
  return !reply.has_error();
}

int call_command(lua_State* lua) { return run_command(lua) ? 1 : lua_error(lua); }

int call_command_protected(lua_State* lua) {
  run_command(lua);
  return 1;
}

bool has_one_string_argument(lua_State* lua) {
  return lua_gettop(lua) == 1 && lua_type(lua, 1) == LUA_TSTRING;
}

int make_status_reply(lua_State* lua) {
  if (!has_one_string_argument(lua)) {
    return push_error_table(lua, "ERR wrong number or type of arguments");
  }
  wrap_in_table(lua, "ok");
  return 1;
}

// The first word of the message is the error code. A message of one word gets the code ERR.
int make_error_reply(lua_State* lua) {
  if (!has_one_string_argument(lua)) {
    return push_error_table(lua, "ERR wrong number or type of arguments");
  }
  std::string_view message = get_string(lua, 1);
  message.remove_prefix(message.starts_with('-') ? 1 : 0);
  message = message.substr(0, message.find_last_not_of("\r\n") + 1);
  const bool has_code = message.find(' ') != std::string_view::npos;
  return push_error_table(lua, format_text("{}{}", has_code ? "" : "ERR ", message));
}

int compute_digest(lua_State* lua) {
  if (lua_gettop(lua) != 1) {
    return raise_error_table(lua, "ERR wrong number of arguments");
  }
  const std::string_view bytes = get_string(lua, 1);
  Sha1Hasher hasher;
  for (size_t offset = 0; offset < bytes.size(); offset += kMiB) {
    get_runtime(lua).check_deadline(lua);
    hasher.add_bytes(bytes.substr(offset, kMiB));
  }
  push_string(lua, hasher.finish_digest());
  return 1;
}

// Any user who may run scripts could otherwise fill the disk.
void write_limited_log_line(MonotonicTime now, LogLevel level, std::string_view message) {
  constexpr Duration kTimePerByte = Duration(1s) / 4000;
  constexpr Duration kMaxBurstTime = kTimePerByte * 1'000'000;
  constexpr int64_t kPrefixBytes = 40;
  // These belong to the event loop, because a script can cause its Lua state to be discarded.
  thread_local MonotonicTime credit_start_time = MonotonicTime::min();
  thread_local WarningThrottle warnings;
  credit_start_time = std::max(credit_start_time, now - kMaxBurstTime);
  const Duration cost = kTimePerByte * (kPrefixBytes + std::ssize(message));
  if (credit_start_time + cost > now) {
    return warnings.write_warning(now, "dropping the lines of server.log beyond 4000 bytes/s");
  }
  credit_start_time += cost;
  write_log_line(level, message);
}

int write_log(lua_State* lua) {
  constexpr size_t kMaxMessageBytes = 1024;
  if (lua_gettop(lua) < 2) {
    return raise_error_table(lua, "ERR server.log() requires two arguments or more.");
  }
  if (lua_isnumber(lua, 1) == 0) {
    return raise_error_table(lua, "ERR First argument must be a number (log level).");
  }
  const lua_Integer level = lua_tointeger(lua, 1);
  if (level < 0 || level > kLogWarning) {
    return raise_error_table(lua, "ERR Invalid log level.");
  }
  if (level >= kLogNotice) {
    get_runtime(lua).check_deadline(lua);
    std::string message = "Script:";
    for (int index = 2; index <= lua_gettop(lua) && message.size() < kMaxMessageBytes; ++index) {
      message += ' ';
      message += get_string(lua, index).substr(0, kMaxMessageBytes - message.size());
    }
    write_limited_log_line(get_runtime(lua).read_time(),
                           level == kLogWarning ? LogLevel::kWarning : LogLevel::kInfo, message);
  }
  return 0;
}

int set_resp_version(lua_State* lua) {
  if (lua_gettop(lua) != 1) {
    return raise_error_table(lua, "ERR server.setresp() requires one argument.");
  }
  const lua_Integer version = lua_tointeger(lua, 1);
  if (version != 2 && version != 3) {
    return raise_error_table(lua, "ERR RESP version must be 2 or 3.");
  }
  get_runtime(lua).resp_version = static_cast<RespVersion>(version);
  return 0;
}

int check_replication_mode(lua_State* lua) {
  if (lua_gettop(lua) != 1) {
    return raise_error_table(lua, "ERR server.set_repl() requires one argument.");
  }
  if (lua_tointeger(lua, 1) != kReplicateAll) {
    return raise_error_table(lua, "ERR Every write is replicated. Only REPL_ALL is supported.");
  }
  return 0;
}

int confirm_effect_replication(lua_State* lua) {
  lua_pushboolean(lua, 1);
  return 1;
}

}  // namespace

void push_server_library(lua_State* lua) {
  lua_newtable(lua);
  set_function(lua, "call", call_command);
  set_function(lua, "pcall", call_command_protected);
  set_function(lua, "error_reply", make_error_reply);
  set_function(lua, "status_reply", make_status_reply);
  set_function(lua, "sha1hex", compute_digest);
  set_function(lua, "log", write_log);
  set_function(lua, "setresp", set_resp_version);
  set_function(lua, "set_repl", check_replication_mode);
  set_function(lua, "replicate_commands", confirm_effect_replication);

  const std::initializer_list<std::pair<const char*, int>> numbers = {
      {"LOG_DEBUG", 0},
      {"LOG_VERBOSE", 1},
      {"LOG_NOTICE", kLogNotice},
      {"LOG_WARNING", kLogWarning},
      {"REPL_NONE", 0},
      {"REPL_AOF", 1},
      {"REPL_SLAVE", 2},
      {"REPL_REPLICA", 2},
      {"REPL_ALL", kReplicateAll},
      {"REDIS_VERSION_NUM", kCompatibleRedisVersionNumber}};
  for (const auto& [name, value] : numbers) {
    lua_pushinteger(lua, value);
    lua_setfield(lua, -2, name);
  }
  const std::initializer_list<std::pair<const char*, std::string_view>> strings = {
      {"REDIS_VERSION", kCompatibleRedisVersion}, {"SERVER_NAME", "slotkv"}};
  for (const auto& [name, value] : strings) {
    push_string(lua, value);
    lua_setfield(lua, -2, name);
  }
}

}  // namespace slotkv
