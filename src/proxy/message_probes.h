#pragma once

#include <list>
#include <optional>
#include <string>

#include "proxy/key_probe.h"

namespace slotkv {

// Learns the position of a ReturnedMessage. See pubsub/message_order.h.
struct MessageProbe {
  ShardLinks& shard;
  std::string channel;
  std::optional<KeyProbe> probe;  // From the connection's next message on.
};
using MessageProbes = std::list<MessageProbe>;

}  // namespace slotkv
