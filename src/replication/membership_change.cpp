#include "replication/membership_change.h"

#include <algorithm>

namespace slotkv {

Status request_learner_addition(RaftLeader& leader, NodeId id, const NodeAddress& address) {
  std::vector<Member> members = leader.get_target_members();
  const auto member = std::ranges::find(members, id, &Member::id);
  if (member == members.end() || member->address != address) {
    members.push_back({.id = id, .address = address, .is_voter = false});
  }
  return leader.request_membership(std::move(members));
}

Status request_learner_promotion(RaftLeader& leader, NodeId id) {
  std::vector<Member> members = leader.get_target_members();
  const auto member = std::ranges::find(members, id, &Member::id);
  if (member == members.end()) {
    return make_error("ERR node {} is not a member of this shard", format_identifier(id));
  }
  if (!member->is_voter && !leader.is_member_serving(id)) {
    return make_error("ERR learner {} has not caught up", format_identifier(id));
  }
  member->is_voter = true;
  return leader.request_membership(std::move(members));
}

Status request_member_removal(RaftLeader& leader, NodeId id) {
  Membership target{.members = leader.get_target_members()};
  const bool is_voter = target.has_voter(id);
  std::erase_if(target.members, [&](const Member& member) { return member.id == id; });
  const size_t voter_count = target.count_voters();
  const auto serving_count =
      static_cast<size_t>(std::ranges::count_if(target.members, [&](const Member& member) {
        return member.is_voter && leader.is_member_serving(member.id);
      }));
  if (is_voter && voter_count < 2) {
    return make_error("ERR removing node {} would leave one voter, and a write needs two copies",
                      format_identifier(id));
  }
  if (is_voter && serving_count <= voter_count / 2) {
    return make_error("ERR removing node {} would leave no quorum: {} of {} voters are serving",
                      format_identifier(id), serving_count, voter_count);
  }
  return leader.request_membership(std::move(target.members));
}

}  // namespace slotkv
