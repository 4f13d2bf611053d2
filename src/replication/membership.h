#pragma once

#include <optional>
#include <span>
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
  static constexpr size_t kVersion1FieldCount = 3;
  AddressEpoch address_epoch;

  friend bool operator==(const Member&, const Member&) = default;
};

// A replacement in progress. Whichever member leads advances it (membership_change.h).
struct MemberReplacement {
  NodeId old_id;
  NodeId new_id;
  // Set from the entry before the two members exchange their roles until the entry after it. Either
  // may have the only log that can win an election then, so a recovering voter must probe both.
  bool is_swapping = false;
  bool is_automatic = false;  // A primary has started it, and may cancel it.

  friend bool operator==(const MemberReplacement&, const MemberReplacement&) = default;
};

// A process outside the shard that names at most one Survivor for each Suspension.
struct SuspensionWitness {
  Endpoint endpoint;
  IncarnationId incarnation;  // Its decisions are only in memory, so no later process replaces it.

  friend bool operator==(const SuspensionWitness&, const SuspensionWitness&) = default;
};

// One of three voters is down. Every quorum includes both others, or else the Survivor. So either
// can vouch for a rebooted member (journal/second-faults.md).
struct Suspension {
  LogPosition id;  // Unique within the shard.
  NodeId voter_id;
  std::optional<SuspensionWitness> witness;  // Without one, there is never a Survivor.

  friend bool operator==(const Suspension&, const Suspension&) = default;
};

// A witness's decision that one voter may form a quorum with the suspended one.
struct Survivor {
  LogPosition suspension_id;
  NodeId voter_id;  // Zero if no decision is known.
};

struct Membership {
  LogPosition position;  // Of the entry that established it.
  std::vector<Member> members;
  static constexpr size_t kVersion1FieldCount = 2;
  // Every member reads this version, so the log may use it once this membership is committed.
  FormatVersion format_version = kFormatVersion1;
  std::optional<MemberReplacement> replacement;
  static constexpr size_t kVersion3FieldCount = 4;
  std::optional<Suspension> suspension;

  const Member* find_member(NodeId id) const;
  bool has_voter(NodeId id) const;
  // Whether `id` is a voter, or one of the two members of a replacement that is swapping.
  bool has_possible_leader(NodeId id) const;
  size_t count_voters() const;
  // Whether `survivor` is the decision for this membership's suspension.
  bool has_survivor(const Survivor& survivor) const {
    return suspension && survivor.voter_id && survivor.suspension_id == suspension->id;
  }
  bool is_valid() const;
  friend bool operator==(const Membership&, const Membership&) = default;
};

// Adds `member` to `members`. If it is there already, it is a voter if it is one in either.
void merge_member(std::vector<Member>& members, const Member& member);

// Checks the member count, that there is a voter, and that IDs are unique. So are addresses, unless
// a member has moved: it may then have an address that another one has left.
Status validate_members(const std::vector<Member>& members);
// Fails if one of `members` has the peer endpoint of `address`.
Status check_address_unused(std::span<const Member> members, const NodeAddress& address);

// Converts to and from the payload of a kMembership entry and CheckpointMetadata::membership.
std::string encode_membership(const Membership& membership);
std::optional<Membership> decode_membership(std::string_view bytes);

}  // namespace slotkv
