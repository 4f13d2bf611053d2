#include "commands/command_table.h"

#include <algorithm>
#include <map>
#include <string>

#include "commands/command_families.h"
#include "commands/command_name_index.h"
#include "commands/server_context.h"
#include "storage/table/entry.h"

namespace slotkv {
namespace {

// <container> HELP
void execute_help(ServerContext& context, ReplyWriter& reply) {
  const std::string container = to_upper_case(context.arguments[0]);
  const std::span<const CommandSpec> subcommands = find_subcommands(container);
  reply.write_array_header(1 + 2 * subcommands.size());
  reply.write_simple_string(
      format_text("{} <subcommand> [<arg> [value] [opt] ...]. Subcommands are:", container));
  for (const CommandSpec& subcommand : subcommands) {
    reply.write_simple_string(to_upper_case(subcommand.name.substr(container.size() + 1)));
    reply.write_simple_string(format_text("    {}", subcommand.summary));
  }
}

Permission derive_permission(const CommandSpec& command) {
  const CommandFlags flags = command.flags;
  if (flags.is_admin) {
    // A server command that changes anything is forbidden in transactions.
    return flags.forbids_transaction || command.is_write() ? Permission::kAdminister
                                                           : Permission::kInspect;
  }
  if (command.is_write() || flags.changes_catalog) {
    return flags.is_keyspace_wide || flags.requires_primary ? Permission::kAdminister
                                                            : Permission::kWrite;
  }
  if (flags.is_pubsub) {
    return command.is_publication() ? Permission::kWrite : Permission::kRead;
  }
  if (command.name == "watch") {
    return Permission::kWatch;
  }
  // Each command that a script calls is checked as well.
  if (std::holds_alternative<ReadHandler>(command.handler) || command.keys.first != 0 ||
      command.group == "scripting" || command.name == "client|tracking" ||
      command.name == "client|relay" || command.name == "txn") {
    return Permission::kRead;
  }
  return flags.allows_unauthenticated ? Permission::kAuthenticate : Permission::kConnect;
}

class CommandTable {
 public:
  CommandTable() : rows_(collect_family_commands()) {
    add_help_rows();
    std::ranges::sort(rows_, {}, &CommandSpec::name);
    SLOTKV_CHECK(std::ranges::adjacent_find(rows_, {}, &CommandSpec::name) == rows_.end());
    for (CommandSpec& row : rows_) {
      row.permission = derive_permission(row);
      CommandNameIndex::Bucket& bucket = index_.find_or_insert(row.get_top_level_name());
      if (row.is_subcommand()) {
        // Sorting has made the rows of one container adjacent.
        bucket.subcommands = {&row - bucket.subcommands.size(), &row + 1};
      } else {
        bucket.command = &row;
      }
    }
  }

  std::span<const CommandSpec> get_rows() const { return rows_; }
  const CommandNameIndex& get_index() const { return index_; }

 private:
  void add_help_rows() {
    for (const CommandSpec& row : rows_) {
      if (row.is_subcommand()) {
        help_groups_[format_text("{}|help", row.get_top_level_name())] = row.group;
      }
    }
    for (const auto& [name, group] : help_groups_) {
      rows_.push_back({name, 2, execute_help, {}, {}, "Lists the subcommands.", group});
    }
  }

  CommandNameIndex index_;
  std::vector<CommandSpec> rows_;
  std::map<std::string, std::string_view> help_groups_;  // Owns the names of the HELP rows.
};

[[gnu::always_inline]] inline const CommandTable& get_table() {
  static const CommandTable table;
  return table;
}

// Returns the destination of SORT, GEORADIUS or GEORADIUSBYMEMBER, or nothing.
[[gnu::noinline]] Arguments find_store_key(Arguments arguments) {
  Arguments destination;
  const size_t first_index = equals_ignoring_case(arguments[0], "sort") ? 2 : 5;
  for (size_t index = first_index; index + 1 < arguments.size(); ++index) {
    const std::string option = to_lower_case(arguments[index]);
    if (option == "store" || option == "storedist") {
      destination = arguments.subspan(++index, 1);
    } else if (option == "by" || option == "get") {
      ++index;
    }
  }
  return destination;
}

const CommandSpec* find_subcommand(const CommandNameIndex::Bucket& container,
                                   std::string_view name) {
  for (const CommandSpec& row : container.subcommands) {
    if (equals_ignoring_case(row.name.substr(container.name.size() + 1), name)) {
      return &row;
    }
  }
  return nullptr;
}

// Returns the index of the option `name` of XREAD or XREADGROUP, or zero if it is absent.
size_t find_stream_option(Arguments arguments, std::string_view name) {
  for (size_t index = 1; index < arguments.size(); ++index) {
    const std::string_view option = arguments[index];
    if (equals_ignoring_case(option, name)) {
      return index;
    }
    if (equals_ignoring_case(option, "streams")) {
      break;
    }
    if (!equals_ignoring_case(option, "noack")) {
      index += equals_ignoring_case(option, "group") ? 2 : 1;
    }
  }
  return 0;
}

// Returns the keys of XREAD or XREADGROUP.
[[gnu::noinline]] Arguments find_stream_keys(Arguments arguments) {
  const size_t index = find_stream_option(arguments, "streams");
  const Arguments operands = arguments.subspan(index + 1);
  return operands.first(index != 0 && operands.size() % 2 == 0 ? operands.size() / 2 : 0);
}

// Appends every `step`th of `names` to `keys`. Returns false at one that is too long.
bool append_keys(Arguments names, size_t step, const KeyHasher& hasher,
                 std::vector<SlotKey>& keys) {
  for (size_t index = 0; index < names.size(); index += step) {
    if (names[index].size() > kMaxKeyBytes) [[unlikely]] {
      return false;
    }
    keys.push_back(hasher.make_key(names[index]));
  }
  return true;
}

// The same for a command whose arguments say where its keys are. Keeping this out of
// resolve_command lets the compiler inline all else there.
[[gnu::noinline]] bool append_movable_keys(const KeyPositions& positions, Arguments arguments,
                                           const KeyHasher& hasher, std::vector<SlotKey>& keys) {
  Arguments leading_key;
  Arguments other_keys;
  if (positions.is_cursor) {
    leading_key = arguments.subspan(
        positions.first, arguments[positions.first].find('{') != std::string_view::npos ? 1 : 0);
  } else if (positions.follows_streams_option) {
    other_keys = find_stream_keys(arguments);
  } else if (positions.has_store_option) {
    leading_key = arguments.subspan(positions.first, 1);
    other_keys = find_store_key(arguments);
  } else {
    other_keys = arguments.subspan(positions.count_index + size_t{1});
    const int64_t key_count = parse_int64(arguments[positions.count_index]).value_or(0);
    if (key_count <= 0 || static_cast<size_t>(key_count) > other_keys.size() / positions.step) {
      return true;
    }
    other_keys = other_keys.first(key_count * positions.step);
    leading_key =
        arguments.subspan(positions.first, positions.first < positions.count_index ? 1 : 0);
  }
  return append_keys(leading_key, 1, hasher, keys) &&
         append_keys(other_keys, positions.step, hasher, keys);
}

Error describe_unknown_command(Arguments arguments) {
  constexpr size_t kMaxQuotedBytes = 128;
  std::string quoted;
  for (size_t index = 1; index < arguments.size() && quoted.size() < kMaxQuotedBytes; ++index) {
    quoted +=
        format_text("'{}' ", sanitize_text(arguments[index], kMaxQuotedBytes - quoted.size()));
  }
  return make_error("ERR unknown command '{}', with args beginning with: {}",
                    sanitize_text(arguments[0]), quoted);
}

}  // namespace

bool Request::has_block_option() const { return find_stream_option(arguments, "block") != 0; }

std::span<const CommandSpec> get_command_table() { return get_table().get_rows(); }

const CommandSpec* find_command(std::string_view name) {
  const size_t separator = name.find('|');
  const auto* bucket = get_table().get_index().find_name(name.substr(0, separator));
  if (bucket == nullptr) {
    return nullptr;
  }
  return separator == std::string_view::npos ? bucket->command
                                             : find_subcommand(*bucket, name.substr(separator + 1));
}

std::span<const CommandSpec> find_subcommands(std::string_view name) {
  const auto* bucket = get_table().get_index().find_name(name);
  return bucket == nullptr ? std::span<const CommandSpec>() : bucket->subcommands;
}

const CommandSpec* find_requested_command(Arguments arguments) {
  const auto* bucket = get_table().get_index().find_name(arguments[0]);
  if (bucket == nullptr) [[unlikely]] {
    return nullptr;
  }
  if (bucket->subcommands.empty() || arguments.size() == 1) [[likely]] {
    return bucket->command;
  }
  return find_subcommand(*bucket, arguments[1]);
}

[[gnu::flatten]] const CommandSpec* resolve_command(Arguments arguments, const KeyHasher& hasher,
                                                    std::vector<SlotKey>& keys) {
  const CommandSpec* command = find_requested_command(arguments);
  if (command == nullptr || !command->accepts_argument_count(arguments.size())) [[unlikely]] {
    return nullptr;
  }
  const KeyPositions& positions = command->keys;
  if (positions.first == 0) {
    return command;
  }
  const auto initial_count = std::ssize(keys);
  const size_t end = (positions.last < 0 ? arguments.size() + positions.last : positions.last) + 1;
  if (!(positions.is_movable() || positions.is_cursor
            ? append_movable_keys(positions, arguments, hasher, keys)
            : append_keys(arguments.first(end).subspan(positions.first), positions.step, hasher,
                          keys))) [[unlikely]] {
    keys.erase(keys.begin() + initial_count, keys.end());
    return nullptr;
  }
  return command;
}

Error describe_invalid_request(Arguments arguments) {
  if (const CommandSpec* command = find_requested_command(arguments)) {
    return command->accepts_argument_count(arguments.size())
               ? make_error("ERR key exceeds the maximum size of {} bytes", kMaxKeyBytes)
               : make_arity_error(command->name);
  }
  if (find_subcommands(arguments[0]).empty()) {
    return describe_unknown_command(arguments);
  }
  if (arguments.size() == 1) {
    return make_arity_error(arguments[0]);
  }
  return make_error("ERR unknown subcommand '{}'. Try {} HELP.", sanitize_text(arguments[1]),
                    to_upper_case(arguments[0]));
}

Error make_arity_error(std::string_view command_name) {
  return make_error("ERR wrong number of arguments for '{}' command", to_lower_case(command_name));
}

}  // namespace slotkv
