#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "util/endpoint.h"
#include "util/format_version.h"
#include "util/identifiers.h"
#include "wal/log_entry.h"

namespace slotkv {

inline constexpr size_t kMaxShardMembers = 16;

struct Member {
  NodeId id;
  NodeAddress address;
  bool is_voter = true;  // Otherwise a learner.

  friend bool operator==(const Member&, const Member&) = default;
};

struct Membership {
  LogPosition position;  // Of the entry that established it.
  std::vector<Member> members;
  static constexpr size_t kVersion1FieldCount = 2;
  // Every member reads this version, so the log may use it once this membership is committed.
  FormatVersion format_version = kFormatVersion1;

  const Member* find_member(NodeId id) const;
  bool has_voter(NodeId id) const;
  size_t count_voters() const;
  bool is_valid() const {
    return members.size() <= kMaxShardMembers && format_version >= kFormatVersion1 &&
           format_version <= kLatestFormatVersion;
  }
  friend bool operator==(const Membership&, const Membership&) = default;
};

// Checks the member count, that there is a voter, and that IDs and addresses are unique.
Status validate_members(const std::vector<Member>& members);

// Converts to and from the payload of a kMembership entry and CheckpointMetadata::membership.
std::string encode_membership(const Membership& membership);
std::optional<Membership> decode_membership(std::string_view bytes);

}  // namespace slotkv
