#include "replication/membership_change.h"

#include <algorithm>
#include <tuple>

namespace slotkv {
namespace {

void erase_member(std::vector<Member>& members, NodeId id) {
  std::erase_if(members, [&](const Member& member) { return member.id == id; });
}

// An operator's change waits for the end of a swap, which takes three commits.
Status request_change(RaftLeader& leader, Membership target) {
  const Membership& present = leader.get_target_membership();
  if (present.replacement && present.replacement->is_swapping && target != present) {
    return make_error("ERR another membership change is in progress");
  }
  return leader.request_membership(std::move(target));
}

// `members` differs from the present ones at most in `changed_id`.
Status request_members(RaftLeader& leader, std::vector<Member> members, NodeId changed_id) {
  Membership target = leader.get_target_membership();
  if (members != target.members && target.replacement &&
      (changed_id == target.replacement->old_id || changed_id == target.replacement->new_id)) {
    target.replacement.reset();
  }
  target.members = std::move(members);
  return request_change(leader, std::move(target));
}

// Returns `membership` unchanged while the replacement must wait for `new_member`, which is null
// only if that member leads.
Membership plan_replacement_step(Membership membership, const Replicator* new_member,
                                 const MembershipEvidence& evidence) {
  MemberReplacement& replacement = *membership.replacement;
  if (membership.has_voter(replacement.new_id)) {
    erase_member(membership.members, replacement.old_id);
    membership.replacement.reset();
  } else if (!new_member->is_serving() || !new_member->get_last_reply()->is_disk_healthy) {
    replacement.is_swapping = false;
  } else if (new_member->get_match_index() >= membership.position.index &&
             !(evidence.is_confirmed && new_member->get_last_reply()->is_unconfirmed) &&
             std::exchange(replacement.is_swapping, true)) {
    for (Member& member : membership.members) {
      member.is_voter =
          member.id == replacement.new_id || (member.is_voter && member.id != replacement.old_id);
    }
  }
  return membership;
}

}  // namespace

Status request_learner_addition(RaftLeader& leader, NodeId id, const NodeAddress& address) {
  std::vector<Member> members = leader.get_target_membership().members;
  const auto member = std::ranges::find(members, id, &Member::id);
  if (member == members.end() || member->address != address) {
    SLOTKV_RETURN_IF_ERROR(check_address_unused(members, address));
    members.push_back({.id = id, .address = address, .is_voter = false});
  }
  return request_members(leader, std::move(members), id);
}

Status request_learner_promotion(RaftLeader& leader, NodeId id) {
  std::vector<Member> members = leader.get_target_membership().members;
  const auto member = std::ranges::find(members, id, &Member::id);
  if (member == members.end()) {
    return make_error("ERR node {} is not a member of this shard", format_identifier(id));
  }
  if (!member->is_voter && !leader.is_member_serving(id)) {
    return make_error("ERR learner {} has not caught up", format_identifier(id));
  }
  member->is_voter = true;
  return request_members(leader, std::move(members), id);
}

Status request_member_removal(RaftLeader& leader, NodeId id, size_t min_voter_count) {
  Membership target{.members = leader.get_target_membership().members};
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
  if (is_voter && voter_count < min_voter_count) {
    return make_error("ERR removing node {} would leave {} voters, but min-voters={}",
                      format_identifier(id), voter_count, min_voter_count);
  }
  if (is_voter && serving_count <= voter_count / 2) {
    return make_error("ERR removing node {} would leave no quorum: {} of {} voters are serving",
                      format_identifier(id), serving_count, voter_count);
  }
  return request_members(leader, std::move(target.members), id);
}

Status request_member_replacement(RaftLeader& leader, NodeId old_id, NodeId new_id,
                                  const NodeAddress& address, bool is_automatic) {
  Membership target = leader.get_target_membership();
  // A learner that has lost its disk reports another ID until it takes over its former one.
  if (target.replacement && target.find_member(target.replacement->new_id)->address == address) {
    new_id = target.replacement->new_id;
  }
  const Member* old_member = target.find_member(old_id);
  const Member* new_member = target.find_member(new_id);
  const bool is_added = new_member != nullptr && new_member->address == address;
  const bool is_recorded = target.replacement && target.replacement->old_id == old_id &&
                           target.replacement->new_id == new_id;
  if (is_added && (is_recorded || (old_member == nullptr && new_member->is_voter))) {
    return {};
  }
  if (old_member == nullptr || !old_member->is_voter) {
    return make_error("ERR node {} is not a voter of this shard", format_identifier(old_id));
  }
  if (old_member->address == address) {
    return {};  // An empty node at a member's address takes over that member's identity.
  }
  if (target.has_voter(new_id)) {
    return make_error("ERR node {} is already a voter of this shard", format_identifier(new_id));
  }
  if (target.replacement && (target.replacement->new_id != new_id || !is_added)) {
    erase_member(target.members, target.replacement->new_id);
  }
  if (!is_added) {
    SLOTKV_RETURN_IF_ERROR(check_address_unused(target.members, address));
    target.members.push_back({.id = new_id, .address = address, .is_voter = false});
  }
  target.replacement = MemberReplacement{old_id, new_id};
  target.replacement->is_automatic = is_automatic;
  return request_change(leader, std::move(target));
}

void advance_replacement(RaftLeader& leader, NodeId leader_id, const MembershipEvidence& evidence) {
  const Membership& membership = leader.get_target_membership();
  if (!membership.replacement || !leader.is_serving() || leader.is_changing_membership())
      [[likely]] {
    return;
  }
  if (!membership.has_voter(leader_id)) {
    std::ignore = leader.request_leadership_transfer({});  // Repeated until a voter can take over.
    return;
  }
  const Status status = leader.request_membership(plan_replacement_step(
      membership, leader.find_replicator(membership.replacement->new_id), evidence));
  SLOTKV_CHECK(status);
}

}  // namespace slotkv
