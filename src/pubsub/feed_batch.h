#pragma once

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

}  // namespace slotkv
