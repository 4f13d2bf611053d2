#include "replication/address_table.h"

#include "util/random.h"

namespace slotkv {

uint64_t compute_address_digest(std::span<const MemberAddress> members) {
  uint64_t digest = 0;
  for (const MemberAddress& member : members) {
    digest += Random(member.id.value ^ member.epoch.value)();
  }
  return digest;
}

void AddressTable::merge_address(const MemberAddress& moved) {
  if (moved.epoch > get_epoch(moved.id)) {
    std::erase_if(members_, [&](const MemberAddress& member) { return member.id == moved.id; });
    members_.push_back(moved);
    digest_ = compute_address_digest(members_);
  }
}

void AddressTable::merge_membership(const Membership& membership) {
  for (const Member& member : membership.members) {
    merge_address({member.id, member.address, member.address_epoch});
  }
}

void AddressTable::update_membership(Membership& membership) const {
  for (Member& member : membership.members) {
    if (const MemberAddress* moved = find_member(member.id);
        moved != nullptr && moved->epoch > member.address_epoch) {
      member.address = moved->address;
      member.address_epoch = moved->epoch;
    }
  }
}

}  // namespace slotkv
