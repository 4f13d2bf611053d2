// COMMAND and its subcommands. Cluster clients use them to find the keys of a request.

#include <algorithm>
#include <array>

#include "commands/argument_parsing.h"
#include "commands/command_families.h"
#include "commands/connection_context.h"
#include "commands/server/command_description.h"
#include "util/glob.h"

namespace slotkv {
namespace {

// COMMAND, COMMAND INFO [name ...]
void execute_info(ConnectionContext& context, ReplyWriter& reply) {
  if (context.arguments.size() <= 2) {
    const std::vector<CommandSpec> commands = list_top_level_commands();
    reply.write_array_header(commands.size());
    for (const CommandSpec& command : commands) {
      write_command_info(command, reply);
    }
    return;
  }
  const Arguments names = context.arguments.subspan(2);
  reply.write_array_header(names.size());
  for (size_t index = 0; index < names.size() && !reply.has_overflowed(); ++index) {
    const std::optional<CommandSpec> command = find_described_command(names[index]);
    command ? write_command_info(*command, reply) : reply.write_null();
  }
}

// COMMAND DOCS [name ...]
void execute_docs(ConnectionContext& context, ReplyWriter& reply) {
  std::vector<CommandSpec> commands;
  if (context.arguments.size() == 2) {
    commands = list_top_level_commands();
  }
  for (const std::string_view name : context.arguments.subspan(2)) {
    const std::optional<CommandSpec> command = find_described_command(name);
    if (command && std::ranges::count(commands, command->name, &CommandSpec::name) == 0) {
      commands.push_back(*command);
    }
  }
  reply.write_map_header(commands.size());
  for (const CommandSpec& command : commands) {
    write_command_docs(command, reply);
  }
}

// COMMAND COUNT
void execute_count(ConnectionContext& /*context*/, ReplyWriter& reply) {
  reply.write_count(list_top_level_commands().size());
}

// `filter` is empty, or FILTERBY, a kind and a value.
Result<bool> matches_list_filter(const CommandSpec& command, Arguments filter) {
  if (filter.empty()) {
    return true;
  }
  if (filter.size() == 3 && equals_ignoring_case(filter[0], "filterby")) {
    if (equals_ignoring_case(filter[1], "pattern")) {
      SLOTKV_ASSIGN_OR_RETURN(const std::string_view pattern, parse_pattern(filter[2]));
      return matches_glob(to_lower_case(pattern), command.name);
    }
    if (equals_ignoring_case(filter[1], "aclcat")) {
      return std::ranges::count(list_acl_categories(command), to_lower_case(filter[2])) != 0;
    }
    if (equals_ignoring_case(filter[1], "module")) {
      return false;
    }
  }
  return make_error(kSyntaxError);
}

// COMMAND LIST [FILTERBY MODULE name | ACLCAT category | PATTERN pattern]
void execute_list(ConnectionContext& context, ReplyWriter& reply) {
  std::vector<CommandSpec> commands = list_top_level_commands();
  std::ranges::copy_if(get_command_table(), std::back_inserter(commands),
                       &CommandSpec::is_subcommand);
  std::vector<std::string_view> names;
  for (const CommandSpec& command : commands) {
    SLOTKV_ASSIGN_OR_REPLY(const bool is_match,
                           matches_list_filter(command, context.arguments.subspan(2)), reply);
    if (is_match) {
      names.push_back(command.name);
    }
  }
  reply.write_array_header(names.size());
  for (const std::string_view name : names) {
    reply.write_bulk_string(name);
  }
}

// COMMAND GETKEYS command [argument ...]
void execute_getkeys(ConnectionContext& context, ReplyWriter& reply) {
  const Arguments request = context.arguments.subspan(2);
  const CommandSpec* command = find_requested_command(request);
  if (command == nullptr) {
    return reply.write_error("ERR Invalid command specified");
  }
  if (command->keys.first == 0) {
    return reply.write_error("ERR The command has no key arguments");
  }
  if (!command->accepts_argument_count(request.size())) {
    return reply.write_error("ERR Invalid number of arguments specified for command");
  }
  std::vector<SlotKey> keys;
  resolve_command(request, KeyHasher(0), keys);
  if (keys.empty()) {
    return reply.write_error("ERR Invalid arguments specified for command");
  }
  reply.write_array_header(keys.size());
  for (const SlotKey& key : keys) {
    reply.write_bulk_string(key.get_name());
  }
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"command", -1, execute_info, {}, {}, "Describes all commands."},
    {"command|count", 2, execute_count, {}, {}, "Returns the number of top-level commands."},
    {"command|docs", -2, execute_docs, {}, {}, "Returns the summaries of commands."},
    {"command|getkeys", -3, execute_getkeys, {}, {}, "Returns the keys of a request."},
    {"command|info", -2, execute_info, {}, {}, "Returns the arity, flags and keys of commands."},
    {"command|list", -2, execute_list, {}, {}, "Returns the names of commands."},
});

}  // namespace

std::span<const CommandSpec> get_introspection_commands() { return kCommands; }

}  // namespace slotkv
