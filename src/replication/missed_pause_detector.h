#pragma once

#include <map>
#include <utility>

#include "replication/replication_types.h"

namespace slotkv {

// A leader whose machine was paused with both clocks stopped sees no gap. This finds the signs of
// such a pause in the members' messages. Each sign is reported once, because it costs a round trip.
class MissedPauseDetector {
 public:
  // `offset` is the member's wall clock minus the local monotonic clock. Returns its increase since
  // that member's last reply, or else over `initial_offset`.
  Duration record_reply(NodeId member_id, Duration offset, Duration initial_offset) {
    Member& member = members_.try_emplace(member_id, Member{initial_offset}).first->second;
    return offset - std::exchange(member, {offset}).offset;
  }
  // Returns whether it is the first pre-vote since a reply of that member.
  bool record_pre_vote(NodeId member_id) {
    const auto member = members_.find(member_id);
    return member != members_.end() && !std::exchange(member->second.has_sent_pre_vote, true);
  }

 private:
  struct Member {
    Duration offset{};
    bool has_sent_pre_vote = false;
  };

  std::map<NodeId, Member> members_;
};

}  // namespace slotkv
