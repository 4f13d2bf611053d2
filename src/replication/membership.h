#pragma once

#include <vector>

#include "util/endpoint.h"
#include "util/identifiers.h"
#include "wal/log_entry.h"

namespace slotkv {

struct Member {
  NodeId id;
  NodeAddress address;
  bool is_voter = true;  // Otherwise a learner.

  friend bool operator==(const Member&, const Member&) = default;
};

struct Membership {
  LogPosition position;  // Of the entry that established it.
  std::vector<Member> members;

  const Member* find_member(NodeId id) const;
  friend bool operator==(const Membership&, const Membership&) = default;
};

}  // namespace slotkv
