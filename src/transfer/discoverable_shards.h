#pragma once

// The shards that `slotkv cluster recover` would find from any member, even if that member alone
// survived. Slots migrate only to these. ShardRegistrar maintains their control record.

#include <optional>
#include <vector>

#include "storage/keyspace.h"

namespace slotkv {

// Returns nothing until a primary has written the record.
std::optional<std::vector<ShardId>> read_discoverable_shards(const Keyspace& keyspace);
void write_discoverable_shards(Keyspace& keyspace, const std::vector<ShardId>& ids);
bool is_shard_discoverable(const Keyspace& keyspace, ShardId id);

}  // namespace slotkv
