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

  // The node has skipped entries, and continues after `origin.position`.
  bool is_restart() const { return effects.empty(); }
  // The shard is removed, and the node has sent the messages that preceded the removal.
  bool is_end() const;
};

std::string encode_feed_end(ShardId shard_id, LogPosition position);

// The reply to each PUBSUB FEED names a log position. The connection's batches of entries up to it
// precede the reply. Those of all later entries follow, until a batch restarts the feed.
struct FeedReply {
  MessageOrigin origin;
  uint64_t unlogged_count = 0;  // Of the requests that have published without the log.
  // Of the last unlogged message that the new filter passes, but the feed may have omitted.
  std::optional<Duration> omission_age;
};

std::string format_feed_reply(const FeedReply& reply);
std::optional<FeedReply> parse_feed_reply(std::string_view reply);

}  // namespace slotkv
