#pragma once

// The messages of one proxy connection can be in the logs of several shards. Before a message for
// another shard, the proxy sends PUBSUB FOLLOW, which logs where the earlier ones have committed. A
// consumer delivers that entry only after those positions.
//
// The positions have committed before the entry is proposed, so they form no cycle. A feed carries
// them whatever its filter, so the order also holds across messages that it omits.

#include <vector>

#include "util/identifiers.h"
#include "util/read_position.h"

namespace slotkv {

struct MessagePredecessor {
  ShardId shard_id;
  ReadPosition position;

  bool is_valid() const { return static_cast<bool>(shard_id); }
};

// The encoded argument of PUBSUB FOLLOW, and the value of a kMessageOrder effect.
using MessagePredecessors = std::vector<MessagePredecessor>;

}  // namespace slotkv
