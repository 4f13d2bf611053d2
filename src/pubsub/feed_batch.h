#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "pubsub/peer_messages.h"

namespace slotkv {

// What a connection receives after PUBSUB FEED, encoded in a bulk string: the messages that pass
// its filter, either from one entry of the node's log or published on the node without the log.
// Messages from other nodes are left out, because a proxy has a feed from each node.
struct FeedBatch {
  MessageOrigin origin;
  std::string_view effects;
};

// The reply to each PUBSUB FEED names a log position. The connection's batches of entries up to it
// precede the reply. Those of all later entries follow, or else the node closes the connection.
std::string format_feed_reply(ShardId shard_id, LogPosition position);
std::optional<MessageOrigin> parse_feed_reply(std::string_view reply);

}  // namespace slotkv
