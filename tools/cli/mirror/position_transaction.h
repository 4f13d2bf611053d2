#pragma once

// Applies the commands of one position to all shards of a standby as one cross-shard transaction,
// in the role that a proxy has in docs/internals/cross-shard-protocol.md.

#include "cli/mirror/command_groups.h"
#include "client/connection.h"
#include "util/identifiers.h"

namespace slotkv::cli {

// Of measure_group_bytes. The locks and effects of a larger part could exceed the limit of a
// prepare.
inline constexpr size_t kMaxPositionPartBytes = 8 * kMiB;

struct PositionPart {
  ShardId shard_id;
  client::Connection* connection = nullptr;  // To its primary.
  CommandGroup commands;                     // Not empty.
};

// `parts` is not empty. Returns true once every shard has applied its part, and false if none will,
// because a shard refuses a command or the transaction's size. After an error, all shards or none
// apply theirs, and the connections must be closed.
Result<bool> run_position_transaction(std::vector<PositionPart> parts);

}  // namespace slotkv::cli
