#pragma once

// The operations of a group whose commands are drawn from the command table.

#include "simulation/command_generator.h"

namespace slotkv::simulation {

// Without `commits_flush`, a write that includes FLUSHALL or FLUSHDB is made to roll back.
std::vector<Command> generate_table_write(Random& random, CommandGenerator& generator,
                                          const KeyGroup& group, size_t operation_id,
                                          bool commits_flush);
std::vector<Command> generate_table_read(Random& random, CommandGenerator& generator,
                                         const KeyGroup& group);

// Returns reads of the deadline and the whole value of each key, for each type that it may have.
std::vector<Command> list_table_key_reads(const KeyGroup& group);

// Returns what to send for `commands`. A flush runs in a script that preserves the journals. Some
// other commands run in a script that turns their error into the status "-<error>".
std::vector<Command> wrap_table_commands(Random& random, const KeyGroup& group,
                                         std::vector<Command> commands);

// Makes a proxy refuse the result of generate_table_write or generate_table_read while `group` is
// split. The reference has one clock and one keyspace, but each part of a cross-shard transaction
// has its own.
void require_one_shard(const KeyGroup& group, std::vector<Command>& commands);

}  // namespace slotkv::simulation
