#pragma once

#include "simulation/history.h"

namespace slotkv::simulation {

// Returns the commands of a write with the given operation ID. Some are meant to roll back.
std::vector<Command> generate_write(World& world, const KeyGroup& group, size_t operation_id);
std::vector<Command> generate_read(World& world, const KeyGroup& group);

// Returns one single-key read for each key of the group but its journal.
std::vector<Command> list_key_reads(const KeyGroup& group);

// Derives the version from the reply to the first command of a generated operation.
size_t extract_version(const Reply& reply);

// Returns an equivalent with the same reply: usually `commands` themselves, otherwise one script,
// or `commands` with some run as scripts.
std::vector<Command> convert_to_scripts(Random& random, std::vector<Command> commands);

}  // namespace slotkv::simulation
