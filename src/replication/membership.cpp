#include "replication/membership.h"

#include <algorithm>

#include "util/serialization.h"

namespace slotkv {

size_t SurvivorDecisions::count_decisions(const Suspension& suspension, NodeId excluded_id) const {
  const auto is_counted = [&](NodeId id) { return id && id != excluded_id; };
  return suspension_id == suspension.id ? std::ranges::count_if(survivor_ids, is_counted) : 0;
}

bool SurvivorDecisions::is_unanimous(const Suspension& suspension) const {
  return count_decisions(suspension) == suspension.witnesses.size() &&
         (survivor_ids.empty() || count_decisions(suspension, survivor_ids.front()) == 0);
}

void SurvivorDecisions::merge_decisions(const Suspension& suspension,
                                        const SurvivorDecisions& other) {
  if (other.count_decisions(suspension) == 0) {
    return;
  }
  if (suspension_id != suspension.id) {
    *this = {.suspension_id = suspension.id};
  }
  survivor_ids.resize(suspension.witnesses.size());
  for (size_t index = 0; index < std::min(survivor_ids.size(), other.survivor_ids.size());
       ++index) {
    survivor_ids[index] = survivor_ids[index] ? survivor_ids[index] : other.survivor_ids[index];
  }
}

const SurvivorDecisions& find_decisions(std::span<const SurvivorDecisions> decisions,
                                        const Suspension& suspension) {
  static const SurvivorDecisions kNoDecisions;
  const auto known = std::ranges::find(decisions, suspension.id, &SurvivorDecisions::suspension_id);
  return known != decisions.end() ? *known : kNoDecisions;
}

const Member* Membership::find_member(NodeId id) const {
  const auto member = std::ranges::find(members, id, &Member::id);
  return member == members.end() ? nullptr : &*member;
}

bool Membership::has_voter(NodeId id) const {
  const Member* member = find_member(id);
  return member != nullptr && member->is_voter;
}

bool Membership::has_required_voter(NodeId id) const {
  return suspension && suspension->voter_id != id && has_voter(id);
}

bool Membership::has_possible_leader(NodeId id) const {
  return has_voter(id) || (replacement && replacement->is_swapping &&
                           (id == replacement->old_id || id == replacement->new_id));
}

bool Membership::is_valid() const {
  return members.size() <= kMaxShardMembers && format_version >= kFormatVersion1 &&
         format_version <= kLatestFormatVersion &&
         (!suspension || (count_voters() == 3 && has_voter(suspension->voter_id))) &&
         (!replacement || (find_member(replacement->old_id) != nullptr &&
                           find_member(replacement->new_id) != nullptr));
}

size_t Membership::count_voters() const {
  return static_cast<size_t>(std::ranges::count_if(members, &Member::is_voter));
}

void merge_member(std::vector<Member>& members, const Member& member) {
  const auto known = std::ranges::find(members, member.id, &Member::id);
  if (known == members.end()) {
    members.push_back(member);
  } else {
    known->is_voter = known->is_voter || member.is_voter;
  }
}

Status check_address_unused(std::span<const Member> members, const NodeAddress& address) {
  for (const Member& member : members) {
    if (member.address.get_peer_endpoint() == address.get_peer_endpoint()) {
      return make_error("ERR peer address {} already belongs to member {}",
                        format_endpoint(address.get_peer_endpoint()), format_identifier(member.id));
    }
  }
  return {};
}

Status validate_members(const std::vector<Member>& members) {
  if (members.size() > kMaxShardMembers) {
    return make_error("ERR member_count={} exceeds the limit of {} members in a shard",
                      members.size(), kMaxShardMembers);
  }
  if (std::ranges::none_of(members, &Member::is_voter)) {
    return make_error("ERR a shard needs at least one voter");
  }
  for (auto member = members.begin(); member != members.end(); ++member) {
    const Endpoint endpoint = member->address.get_peer_endpoint();
    if (!member->id) {
      return make_error("ERR the member at {} has no node ID", format_endpoint(endpoint));
    }
    for (auto earlier = members.begin(); earlier != member; ++earlier) {
      if (earlier->id == member->id) {
        return make_error("ERR node {} is already a member", format_identifier(member->id));
      }
      if (earlier->address_epoch == member->address_epoch) {
        SLOTKV_RETURN_IF_ERROR(check_address_unused({earlier, 1}, member->address));
      }
    }
  }
  return {};
}

std::string encode_membership(const Membership& membership) { return encode_value(membership); }

std::optional<Membership> decode_membership(std::string_view bytes) {
  std::optional<Membership> membership = decode_value<Membership>(bytes);
  if (!membership || !validate_members(membership->members)) {
    return std::nullopt;
  }
  return membership;
}

}  // namespace slotkv
