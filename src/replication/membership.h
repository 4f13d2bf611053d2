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

// A process outside the shard that names at most one survivor for each Suspension.
struct SuspensionWitness {
  Endpoint endpoint;
  IncarnationId incarnation;  // Its decisions are only in memory, so no later process replaces it.

  friend bool operator==(const SuspensionWitness&, const SuspensionWitness&) = default;
};

// One of three voters has failed, and every quorum includes both others. A voter that any witness
// has named as the survivor may form a quorum with the suspended one. A voter that all witnesses
// have named is in every quorum, so it can vouch for a rebooted member (journal/second-faults.md).
struct Suspension {
  LogPosition id;  // Unique within the shard. A change of the voters or witnesses gets a new one.
  NodeId voter_id;
  std::vector<SuspensionWitness> witnesses;  // Without any, there is never a survivor.

  friend bool operator==(const Suspension&, const Suspension&) = default;
};

// A suspension that can decide a quorum, and the voter that a node needs its witnesses to name.
struct SurvivorProposal {
  Suspension suspension;
  NodeId survivor_id;  // Zero if the node needs no decision.
};

// The known decisions of one suspension's witnesses. It has none for any other `suspension`.
struct SurvivorDecisions {
  LogPosition suspension_id;
  std::vector<NodeId> survivor_ids;  // By witness index. Zero if no decision is known.

  // The number of witnesses that have named a survivor other than `excluded_id`.
  size_t count_decisions(const Suspension& suspension, NodeId excluded_id = {}) const;
  // Whether every witness of `suspension` has named the same survivor.
  bool is_unanimous(const Suspension& suspension) const;
  // Adds the decisions that `other` has for `suspension`.
  void merge_decisions(const Suspension& suspension, const SurvivorDecisions& other);
};

// Returns the element of `decisions` for `suspension`, or an empty one.
const SurvivorDecisions& find_decisions(std::span<const SurvivorDecisions> decisions,
                                        const Suspension& suspension);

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
  // Whether a suspension exists, and `id` is one of the two other voters.
  bool has_required_voter(NodeId id) const;
  // Returns the required voter that satisfies `predicate(NodeId)` if the other does not, else zero.
  template <typename Predicate>
  NodeId find_sole_required_voter(const Predicate& predicate) const {
    NodeId sole_id;
    for (const Member& member : members) {
      if (has_required_voter(member.id) && predicate(member.id)) {
        sole_id = sole_id ? NodeId{} : member.id;
      }
    }
    return sole_id;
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
