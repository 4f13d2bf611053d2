#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "replication/membership.h"
#include "wal/disk_request.h"

namespace slotkv {

// Independent of the order of `members`, and zero if there are none.
uint64_t compute_address_digest(std::span<const MemberAddress> members);

// The latest known epoch and address of each member that has claimed one. It overrides the log,
// because a shard whose members have moved can commit nothing until they reach each other.
class AddressTable {
 public:
  const std::vector<MemberAddress>& get_members() const { return members_; }
  uint64_t get_digest() const { return digest_; }
  const MemberAddress* find_member(NodeId id) const {
    const auto member = std::ranges::find(members_, id, &MemberAddress::id);
    return member == members_.end() ? nullptr : &*member;
  }
  // Zero for a member that has never claimed one.
  AddressEpoch get_epoch(NodeId id) const {
    const MemberAddress* member = find_member(id);
    return member == nullptr ? AddressEpoch{} : member->epoch;
  }

  // Both keep the address with the greater epoch.
  void merge_address(const MemberAddress& moved);
  void merge_membership(const Membership& membership);
  // Replaces the outdated addresses in `membership`.
  void update_membership(Membership& membership) const;

 private:
  std::vector<MemberAddress> members_;
  uint64_t digest_ = 0;
};

}  // namespace slotkv
