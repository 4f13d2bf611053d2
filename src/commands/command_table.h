#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "commands/command_spec.h"
#include "storage/slot_key.h"
#include "util/result.h"

namespace slotkv {

using Arguments = std::span<const std::string_view>;

// A parsed request. Its spans point into buffers that the caller owns.
struct Request {
  const CommandSpec* command = nullptr;  // Null if the request is invalid.
  Arguments arguments;
  std::span<const SlotKey> keys;  // In argument order.

  // Whether it can wait for keys outside a transaction.
  bool may_block() const {
    return command != nullptr && command->flags.is_blocking &&
           (!command->flags.needs_block_option || has_block_option());
  }
  bool has_block_option() const;
};

// All commands and subcommands, sorted by name and contiguous, so that a row's offset can index
// statistics. Each container, such as CLUSTER, gets a generated HELP row.
std::span<const CommandSpec> get_command_table();

// Returns the row named "get" or "cluster|slots", in any letter case, or null.
const CommandSpec* find_command(std::string_view name);
// Returns the rows of the container `name`. Empty if it is not a container.
std::span<const CommandSpec> find_subcommands(std::string_view name);
// Returns the row that the non-empty `arguments` name, whatever their count, or null.
const CommandSpec* find_requested_command(Arguments arguments);

// Finds the command or subcommand of the non-empty `arguments` and appends its keys to `keys`.
// Returns null and appends nothing for an unknown name, a wrong argument count or an oversized key.
const CommandSpec* resolve_command(Arguments arguments, const KeyHasher& hasher,
                                   std::vector<SlotKey>& keys);

// Returns the error reply for `arguments` that resolve_command has refused.
Error describe_invalid_request(Arguments arguments);
Error make_arity_error(std::string_view command_name);

}  // namespace slotkv
