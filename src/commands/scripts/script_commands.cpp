#include <array>

#include "commands/argument_parsing.h"
#include "commands/command_families.h"
#include "commands/scripts/script_context.h"

namespace slotkv {
namespace {

constexpr std::string_view kNoScriptError = "NOSCRIPT No matching script.";

enum class ScriptAccess : uint8_t { kReadWrite, kReadOnly };

using ScriptFinder = Result<const Script*> (*)(ScriptContext& context);

Result<const Script*> find_by_source(ScriptContext& context) {
  return context.node.scripts.load_script(context.arguments[1], context);
}

Result<const Script*> find_by_digest(ScriptContext& context) {
  const Script* script = context.node.scripts.get_cache().find_by_digest(context.arguments[1]);
  if (script == nullptr) {
    return Error{std::string(kNoScriptError)};
  }
  return script;
}

// EVAL script numkeys [key ...] [arg ...], and its variants.
template <ScriptFinder find_script, ScriptAccess kAccess>
Status execute_eval(ScriptContext& context, ReplyWriter& reply) {
  const Arguments parameters = context.arguments.subspan(3);
  SLOTKV_ASSIGN_OR_RETURN(const int64_t key_count, parse_integer(context.arguments[2]));
  if (key_count < 0) {
    return Error{"ERR Number of keys can't be negative"};
  }
  if (key_count > std::ssize(parameters)) {
    return Error{"ERR Number of keys can't be greater than number of args"};
  }
  SLOTKV_ASSIGN_OR_RETURN(const Script* script, find_script(context));
  if (script->has_no_cluster_flag) {
    return Error{"ERR Can not run script on cluster, 'no-cluster' flag is set."};
  }
  if (script->declares_writes()) {
    if (kAccess == ScriptAccess::kReadOnly) {
      return Error{"ERR Can not execute a script with write flag using *_ro command."};
    }
    if (!context.host.admit_writes(/*grows_memory=*/!script->has_allow_oom_flag)) {
      return {};
    }
  }
  const ScriptCall call{*script, parameters.first(key_count), parameters.subspan(key_count),
                        kAccess == ScriptAccess::kReadOnly || script->has_no_writes_flag};
  context.source = script->source;
  return context.node.scripts.run_script(call, context, reply);
}

// SCRIPT LOAD script
Status execute_script_load(ScriptContext& context, ReplyWriter& reply) {
  ScriptEngine& engine = context.node.scripts;
  SLOTKV_ASSIGN_OR_RETURN(const Script* script, engine.load_script(context.arguments[2], context));
  engine.get_cache().pin_script(*script);
  reply.write_bulk_string(script->digest);
  return {};
}

// SCRIPT EXISTS sha1 [sha1 ...]
void execute_script_exists(ServerContext& context, ReplyWriter& reply) {
  const Arguments digests = context.arguments.subspan(2);
  reply.write_array_header(digests.size());
  for (const std::string_view digest : digests) {
    reply.write_integer(context.node.scripts.get_cache().find_by_digest(digest) != nullptr ? 1 : 0);
  }
}

// SCRIPT SHOW sha1
void execute_script_show(ServerContext& context, ReplyWriter& reply) {
  const Script* script = context.node.scripts.get_cache().find_by_digest(context.arguments[2]);
  script != nullptr ? reply.write_bulk_string(script->source) : reply.write_error(kNoScriptError);
}

// SCRIPT FLUSH [ASYNC | SYNC]
void execute_script_flush(ServerContext& context, ReplyWriter& reply) {
  OptionReader options(context.arguments, 2);
  if (!options.consume_keyword("async")) {
    options.consume_keyword("sync");
  }
  if (options.has_more()) {
    return reply.write_error("ERR SCRIPT FLUSH only support SYNC|ASYNC option");
  }
  context.node.scripts.flush_scripts();
  reply.write_ok();
}

// No other command runs during a script, which the time limit ends.
void execute_script_kill(ServerContext& /*context*/, ReplyWriter& reply) {
  reply.write_error("NOTBUSY No scripts in execution right now.");
}

constexpr KeyPositions kDeclaredKeys{.first = 3, .count_index = 2};

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"eval", -3, execute_eval<find_by_source, ScriptAccess::kReadWrite>, kDeclaredKeys, {},
     "Runs a Lua script, and applies all of its changes or none."},
    {"eval_ro", -3, execute_eval<find_by_source, ScriptAccess::kReadOnly>, kDeclaredKeys,
     {.is_read_only_script = true}, "Runs a Lua script that may not write."},
    {"evalsha", -3, execute_eval<find_by_digest, ScriptAccess::kReadWrite>, kDeclaredKeys, {},
     "Runs a cached script, given its SHA-1 digest."},
    {"evalsha_ro", -3, execute_eval<find_by_digest, ScriptAccess::kReadOnly>, kDeclaredKeys,
     {.is_read_only_script = true}, "Runs a cached script that may not write."},
    {"script|exists", -3, execute_script_exists, {}, {.forbids_script = true},
     "Reports which scripts are in this node's cache."},
    {"script|flush", -2, execute_script_flush, {}, {.is_admin = true, .forbids_transaction = true},
     "Empties this node's script cache."},
    {"script|kill", 2, execute_script_kill, {}, {.forbids_script = true},
     "Answers NOTBUSY, because the time limit ends a slow script."},
    {"script|load", 3, execute_script_load, {}, {}, "Compiles a script into this node's cache."},
    {"script|show", 3, execute_script_show, {}, {.forbids_script = true},
     "Returns the source of a cached script."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_script_commands() { return kCommands; }

}  // namespace slotkv
