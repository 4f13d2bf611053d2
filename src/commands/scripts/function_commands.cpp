#include <algorithm>
#include <array>

#include "commands/argument_parsing.h"
#include "commands/command_families.h"
#include "commands/reply_fields.h"
#include "commands/scripts/library_changes.h"
#include "commands/scripts/script_support.h"
#include "rdb/function_payload.h"
#include "util/glob.h"

namespace slotkv {
namespace {

// FCALL function numkeys [key ...] [arg ...], and FCALL_RO.
template <ScriptAccess kAccess>
Status execute_fcall(ScriptContext& context, ReplyWriter& reply) {
  const auto* function = context.node.scripts.get_catalog().find_function(context.arguments[1]);
  if (function == nullptr) {
    return context.host.await_libraries() ? Status(Error{"ERR Function not found"}) : Status{};
  }
  SLOTKV_ASSIGN_OR_RETURN(const int64_t key_count,
                          parse_integer(context.arguments[2], "ERR Bad number of keys provided"));
  SLOTKV_ASSIGN_OR_RETURN(const auto parameters, split_parameters(context.arguments, key_count));
  // Without a key, admission has not established that this node's catalog is current.
  if (key_count == 0 && !context.host.await_libraries()) {
    return {};
  }
  const ScriptFlags flags = function->spec.flags;
  return run_flagged_call({function->library, parameters.first, parameters.second,
                           kAccess == ScriptAccess::kReadOnly, function->spec.name},
                          flags, (flags & kNoWritesFlag) == 0, context, reply);
}

void write_function(const FunctionSpec& function, ReplyWriter& reply) {
  reply.write_map_header(3);
  write_field(reply, "name", function.name);
  reply.write_bulk_string("description");
  reply.write_optional_string(function.description);
  reply.write_bulk_string("flags");
  reply.write_set_header(std::popcount(function.flags));
  for (size_t index = 0; index < kScriptFlagNames.size(); ++index) {
    if ((function.flags & 1U << index) != 0) {
      reply.write_simple_string(kScriptFlagNames[index]);
    }
  }
}

// FUNCTION LIST [LIBRARYNAME pattern] [WITHCODE]
Status execute_function_list(ScriptContext& context, ReplyWriter& reply) {
  bool includes_code = false;
  std::optional<std::string_view> pattern;
  for (OptionReader options(context.arguments, 2); options.has_more();) {
    if (!includes_code && options.consume_keyword("withcode")) {
      includes_code = true;
    } else if (!pattern && options.consume_keyword("libraryname")) {
      if (!options.has_more()) {
        return Error{"ERR library name argument was not given"};
      }
      SLOTKV_ASSIGN_OR_RETURN(pattern, parse_pattern(options.consume_argument()));
    } else {
      return make_error("ERR Unknown argument {}", sanitize_text(options.consume_argument()));
    }
  }
  if (!context.host.await_libraries()) {
    return {};
  }
  auto libraries = context.node.scripts.get_catalog().list_libraries();
  const std::string lower_case_pattern = to_lower_case(pattern.value_or("*"));
  const GlobPattern glob(lower_case_pattern);
  std::erase_if(libraries, [&](const ScriptCatalog::Item* item) {
    return !glob.matches(to_lower_case(item->entry.get_name()));
  });
  reply.write_array_header(libraries.size());
  for (const ScriptCatalog::Item* item : libraries) {
    reply.write_map_header(includes_code ? 4 : 3);
    write_field(reply, "library_name", item->entry.get_name());
    write_field(reply, "engine", "LUA");
    reply.write_bulk_string("functions");
    reply.write_array_header(item->entry.functions.size());
    for (const FunctionSpec& function : item->entry.functions) {
      write_function(function, reply);
    }
    if (includes_code) {
      write_field(reply, "library_code", item->entry.source);
    }
  }
  return {};
}

Status execute_function_dump(ScriptContext& context, ReplyWriter& reply) {
  if (context.host.await_libraries()) {
    std::vector<std::string> sources;
    for (const ScriptCatalog::Item* item : context.node.scripts.get_catalog().list_libraries()) {
      sources.push_back(item->entry.source);
    }
    reply.write_bulk_string(encode_function_payload(sources).get_view());
  }
  return {};
}

Status execute_function_stats(ScriptContext& context, ReplyWriter& reply) {
  if (!context.host.await_libraries()) {
    return {};
  }
  const auto libraries = context.node.scripts.get_catalog().list_libraries();
  size_t function_count = 0;
  for (const ScriptCatalog::Item* item : libraries) {
    function_count += item->entry.functions.size();
  }
  reply.write_map_header(2);
  reply.write_bulk_string("running_script");
  reply.write_null();
  reply.write_bulk_string("engines");
  reply.write_map_header(1);
  reply.write_bulk_string("LUA");
  reply.write_map_header(2);
  write_field(reply, "libraries_count", libraries.size());
  write_field(reply, "functions_count", function_count);
  return {};
}

constexpr CommandFlags kChangeFlags{.forbids_transaction = true, .changes_catalog = true};
constexpr CommandFlags kAdminChangeFlags{
    .is_admin = true, .forbids_transaction = true, .changes_catalog = true};

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"fcall", -3, execute_fcall<ScriptAccess::kReadWrite>, kDeclaredKeys, {},
     "Runs a function, and applies all of its changes or none."},
    {"fcall_ro", -3, execute_fcall<ScriptAccess::kReadOnly>, kDeclaredKeys,
     {.is_read_only_script = true}, "Runs a function that has the flag no-writes."},
    {"function|delete", 3, execute_function_delete, {}, kChangeFlags,
     "Deletes a library from the cluster."},
    {"function|dump", 2, execute_function_dump, {}, {.is_read_only_script = true},
     "Serializes all libraries."},
    {"function|flush", -2, execute_function_flush, {}, kAdminChangeFlags,
     "Deletes all libraries from the cluster."},
    {"function|kill", 2, execute_script_kill, {}, {.forbids_script = true},
     "Answers NOTBUSY, because the time limit ends a slow function."},
    {"function|list", -2, execute_function_list, {}, {.is_read_only_script = true},
     "Describes the libraries and their functions."},
    {"function|load", -3, execute_function_load, {}, kChangeFlags,
     "Stores a library on every shard."},
    {"function|restore", -3, execute_function_restore, {}, kAdminChangeFlags,
     "Stores the libraries of a FUNCTION DUMP on every shard."},
    {"function|stats", 2, execute_function_stats, {}, {.is_read_only_script = true},
     "Counts the libraries and their functions."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_function_commands() { return kCommands; }

}  // namespace slotkv
