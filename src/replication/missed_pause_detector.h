#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "replication/replication_types.h"

namespace slotkv {

// A leader whose machine was paused with both clocks stopped sees no gap. This finds the signs of
// such a pause in the members' messages. Each sign is reported once, because it costs a round trip.
class MissedPauseDetector {
 public:
  // A member's wall clock and shard time, each minus the local monotonic clock.
  struct Offsets {
    Duration wall{};
    Duration shard{};
  };

  // Returns the increase of both `offsets` since that member's last reply, or else over
  // `initial_offset`. One alone increases when a wall clock is stepped or a shard time catches up.
  Duration record_reply(NodeId member_id, Offsets offsets, Duration initial_offset) {
    Member& member =
        members_.try_emplace(member_id, Member{{initial_offset, initial_offset}}).first->second;
    const Offsets last = std::exchange(member, {offsets}).offsets;
    return std::min(offsets.wall - last.wall, offsets.shard - last.shard);
  }
  // Returns whether it is the first pre-vote since a reply of that member.
  bool record_pre_vote(NodeId member_id) {
    const auto member = members_.find(member_id);
    return member != members_.end() && !std::exchange(member->second.has_sent_pre_vote, true);
  }

 private:
  struct Member {
    Offsets offsets;
    bool has_sent_pre_vote = false;
  };

  std::map<NodeId, Member> members_;
};

}  // namespace slotkv
