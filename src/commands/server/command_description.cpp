#include "commands/server/command_description.h"

#include <set>

#include "commands/command_table.h"
#include "commands/reply_fields.h"

namespace slotkv {
namespace {

bool is_read(const CommandSpec& command) {
  return std::holds_alternative<ReadHandler>(command.handler) || command.flags.is_read_only_script;
}

std::vector<std::string_view> select_names(
    std::initializer_list<std::pair<std::string_view, bool>> candidates) {
  std::vector<std::string_view> names;
  for (const auto& [name, is_selected] : candidates) {
    if (is_selected) {
      names.push_back(name);
    }
  }
  return names;
}

std::vector<std::string_view> list_flags(const CommandSpec& command) {
  return select_names({{"write", command.is_write() && !command.flags.is_admin},
                       {"readonly", is_read(command)},
                       {"denyoom", command.flags.grows_memory},
                       {"admin", command.flags.is_admin},
                       {"pubsub", command.flags.is_pubsub},
                       {"noscript", !command.is_allowed_in_script()},
                       {"blocking", command.flags.is_blocking},
                       {"fast", command.flags.is_fast},
                       {"no_auth", command.flags.allows_unauthenticated},
                       {"no_multi", command.flags.forbids_transaction},
                       {"movablekeys", command.keys.is_movable()}});
}

void write_name_set(const std::vector<std::string_view>& names, std::string_view prefix,
                    ReplyWriter& reply) {
  reply.write_set_header(names.size());
  for (const std::string_view name : names) {
    reply.write_simple_string(format_text("{}{}", prefix, name));
  }
}

// Writes one pair of a key specification: `step_name` => {type, spec}.
void write_key_search_step(std::string_view step_name, std::string_view type,
                           std::initializer_list<std::pair<std::string_view, int>> fields,
                           ReplyWriter& reply) {
  reply.write_bulk_string(step_name);
  reply.write_map_header(2);
  write_field(reply, "type", type);
  reply.write_bulk_string("spec");
  reply.write_map_header(fields.size());
  for (const auto& [name, value] : fields) {
    reply.write_bulk_string(name);
    reply.write_integer(value);
  }
}

// Writes all of a key specification except its last pair, "find_keys".
void begin_key_specification(const CommandSpec& command, int first_index, ReplyWriter& reply) {
  reply.write_map_header(3);
  reply.write_bulk_string("flags");
  const bool may_write = command.is_write() || (command.is_script() && !is_read(command));
  write_name_set({command.flags.is_pubsub ? "not_key" : may_write ? "RW" : "RO"}, "", reply);
  if (!command.keys.follows_streams_option) {
    return write_key_search_step("begin_search", "index", {{"index", first_index}}, reply);
  }
  reply.write_bulk_string("begin_search");
  reply.write_map_header(2);
  write_field(reply, "type", "keyword");
  reply.write_bulk_string("spec");
  reply.write_map_header(2);
  write_field(reply, "keyword", "STREAMS");
  write_field(reply, "startfrom", first_index);
}

// The keys whose positions do not depend on the value of an argument.
KeyPositions get_fixed_positions(const KeyPositions& keys) {
  if (keys.first == 0 || keys.is_cursor || keys.follows_streams_option ||
      (keys.count_index != 0 && keys.first > keys.count_index)) {
    return {.step = 0};
  }
  return keys.count_index == 0 ? keys : KeyPositions{.first = keys.first, .last = keys.first};
}

void write_key_specifications(const CommandSpec& command, ReplyWriter& reply) {
  if (command.keys.follows_streams_option) {
    reply.write_set_header(1);
    begin_key_specification(command, command.keys.first, reply);
    return write_key_search_step("find_keys", "range",
                                 {{"lastkey", -1}, {"keystep", 1}, {"limit", 2}}, reply);
  }
  const KeyPositions fixed = get_fixed_positions(command.keys);
  const bool has_fixed_keys = fixed.first != 0;
  const bool has_counted_keys = command.keys.count_index != 0;
  reply.write_set_header(size_t{has_fixed_keys} + size_t{has_counted_keys});
  if (has_fixed_keys) {
    begin_key_specification(command, fixed.first, reply);
    const int last_offset = fixed.last < 0 ? fixed.last : fixed.last - fixed.first;
    write_key_search_step("find_keys", "range",
                          {{"lastkey", last_offset}, {"keystep", fixed.step}, {"limit", 0}}, reply);
  }
  if (has_counted_keys) {
    begin_key_specification(command, command.keys.count_index, reply);
    write_key_search_step("find_keys", "keynum",
                          {{"keynumidx", 0}, {"firstkey", 1}, {"keystep", command.keys.step}},
                          reply);
  }
}

}  // namespace

std::optional<CommandSpec> find_described_command(std::string_view name) {
  if (const CommandSpec* command = find_command(name)) {
    return *command;
  }
  const CommandSpec* help = find_command(format_text("{}|help", name));
  if (help == nullptr) {
    return std::nullopt;
  }
  return CommandSpec{.name = help->get_top_level_name(),
                     .arity = -2,
                     .summary = "A container of subcommands.",
                     .group = help->group};
}

std::vector<CommandSpec> list_top_level_commands() {
  std::set<std::string_view> names;
  for (const CommandSpec& row : get_command_table()) {
    names.insert(row.get_top_level_name());
  }
  std::vector<CommandSpec> commands;
  commands.reserve(names.size());
  for (const std::string_view name : names) {
    commands.push_back(*find_described_command(name));
  }
  return commands;
}

std::vector<std::string_view> list_acl_categories(const CommandSpec& command) {
  return select_names({{"read", is_read(command)},
                       {"write", command.is_write()},
                       {"pubsub", command.flags.is_pubsub},
                       {"admin", command.flags.is_admin},
                       {"fast", command.flags.is_fast},
                       {"slow", !command.flags.is_fast},
                       {"blocking", command.flags.is_blocking}});
}

void write_command_info(const CommandSpec& command, ReplyWriter& reply) {
  reply.write_array_header(10);
  reply.write_bulk_string(command.name);
  reply.write_integer(command.arity);
  write_name_set(list_flags(command), "", reply);
  const KeyPositions fixed = get_fixed_positions(command.keys);
  reply.write_integer(fixed.first);
  reply.write_integer(fixed.last);
  reply.write_integer(fixed.step);
  write_name_set(list_acl_categories(command), "@", reply);
  reply.write_set_header(0);  // Tips.
  write_key_specifications(command, reply);
  const std::span<const CommandSpec> subcommands = find_subcommands(command.name);
  reply.write_array_header(subcommands.size());
  for (const CommandSpec& subcommand : subcommands) {
    write_command_info(subcommand, reply);
  }
}

void write_command_docs(const CommandSpec& command, ReplyWriter& reply) {
  const std::span<const CommandSpec> subcommands = find_subcommands(command.name);
  reply.write_bulk_string(command.name);
  reply.write_map_header(subcommands.empty() ? 3 : 4);
  write_field(reply, "summary", command.summary);
  write_field(reply, "group", command.group);
  reply.write_bulk_string("arguments");  // Without it, valkey-cli prints "(null)".
  reply.write_array_header(0);
  if (!subcommands.empty()) {
    reply.write_bulk_string("subcommands");
    reply.write_map_header(subcommands.size());
    for (const CommandSpec& subcommand : subcommands) {
      write_command_docs(subcommand, reply);
    }
  }
}

}  // namespace slotkv
