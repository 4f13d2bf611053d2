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
  MonotonicTime decision_time;
  std::optional<KeyProbe> probe;  // Absent until the shard has a usable primary.
};
using MessageProbes = std::list<MessageProbe>;

}  // namespace slotkv
