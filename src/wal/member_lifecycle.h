#pragma once

// The durable stages of a node's membership. Their order is part of the disk format.

#include <string>
#include <variant>

namespace slotkv {

// Its disk holds every vote and acknowledgement that it has given.
struct ActiveMember {
  friend bool operator==(const ActiveMember&, const ActiveMember&) = default;
};

// It runs the restart protocol, and continues it after another restart.
struct RecoveringMember {
  bool is_damaged = false;  // It knows that it lost data.

  friend bool operator==(const RecoveringMember&, const RecoveringMember&) = default;
};

// Its shard was recovered or recreated without it. This stage is final.
struct DiscardedMember {
  std::string removal_record;  // An encoded cluster map with the shard's record or tombstone.

  friend bool operator==(const DiscardedMember&, const DiscardedMember&) = default;
};

using MemberLifecycle = std::variant<ActiveMember, RecoveringMember, DiscardedMember>;

}  // namespace slotkv
