#include "replication/address_table.h"

namespace slotkv {

void AddressTable::merge_address(const MemberAddress& moved) {
  if (moved.epoch > get_epoch(moved.id)) {
    std::erase_if(members_, [&](const MemberAddress& member) { return member.id == moved.id; });
    members_.push_back(moved);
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
