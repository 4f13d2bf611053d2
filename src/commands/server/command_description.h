#pragma once

// Rows of the command table in the formats of COMMAND INFO and COMMAND DOCS.

#include <optional>
#include <string_view>
#include <vector>

#include "commands/command_spec.h"

namespace slotkv {

// Returns the row of `name`. For a container without a row of its own, such as CLUSTER, it makes
// one that describes the container and cannot be executed.
std::optional<CommandSpec> find_described_command(std::string_view name);
// Returns find_described_command of each top-level name, in order.
std::vector<CommandSpec> list_top_level_commands();

// Returns names such as "read" and "fast".
std::vector<std::string_view> list_acl_categories(const CommandSpec& command);

void write_command_info(const CommandSpec& command, ReplyWriter& reply);
// Writes one pair of a map: the name and the documentation.
void write_command_docs(const CommandSpec& command, ReplyWriter& reply);

}  // namespace slotkv
