#pragma once

#include <span>
#include <vector>

#include "commands/command_spec.h"

namespace slotkv {

// Returns the rows of all families.
std::vector<CommandSpec> collect_family_commands();

// A family is one source file that ends with its rows. To add one, declare its function here and
// list it in command_families.cpp.

// data/

// server/

// cluster/

// transfer/
std::span<const CommandSpec> get_import_commands();
std::span<const CommandSpec> get_migration_commands();

// Transactions.

}  // namespace slotkv
