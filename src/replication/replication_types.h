#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "replication/membership.h"
#include "util/clock.h"
#include "util/node_profile.h"

namespace slotkv {

using QuorumRound = Ordinal<struct QuorumRoundTag>;
using BarrierId = Ordinal<struct BarrierIdTag>;

// What a replica's state includes once a barrier completes. The second kind implies the first.
enum class BarrierKind : uint8_t {
  // Every entry that was committed before the barrier was requested. The replica's shard clock has
  // reached the primary's time of that instant. Takes one round trip and no log write.
  kReadIndex,
  // An entry that a primary appended after the request, and with it that entry's time.
  kLogEntry,
};

// An operator's decision, where recovery cannot proceed, that the newest log among one node and the
// members that answer it is authoritative.
struct ForcedRecovery {
  // It waits for these nodes, also if no log that answers lists them.
  std::vector<NodeId> running_ids;
  // The shard's record in the cluster map, which may be newer than the log.
  std::vector<Member> published_members;
  Term published_term;
  // Every member that does not answer has stopped, so those that answer need not be a quorum.
  bool is_fenced = true;
};

// What a node knows about its membership from outside its shard's log.
struct MembershipEvidence {
  bool is_confirmed = true;  // See MembershipCheck.
  // An operator has asserted that no member of this shard runs at a former address.
  bool is_former_address_fenced = false;
};

// What a node may serve.
enum class ServingRole : uint8_t {
  kUnconfigured,  // Not a member of a shard.
  kUnavailable,   // Recovering, too far behind, cut off, or taking or handing over leadership.
  kReplica,       // Its state is a committed prefix, no older than any that it has served.
  kPrimary,       // It leads, and has committed an entry of its own term.
};

// Restricts a node without a shard to the one that has claimed it as a spare.
struct JoinRestriction {
  ShardId shard_id;                    // Zero for no restriction.
  bool is_addition_committed = false;  // Until then, a failover could undo the addition.
};

enum class MemberHealth : uint8_t { kHealthy, kSlow, kDown };

// Indexed by MemberHealth.
inline constexpr auto kMemberHealthNames =
    std::to_array<std::string_view>({"healthy", "slow", "down"});

// The primary's view of one member, itself included.
struct MemberProgress {
  Member member;
  LogIndex match_index;                // Its log is durable through this index.
  bool is_serving = false;             // It answers, and reports kReplica or is the primary.
  Duration silence{};                  // Time since its last reply.
  std::optional<NodeProfile> profile;  // Absent until it has reported one in this term.
  MemberHealth health = MemberHealth::kHealthy;
  Duration health_duration{};  // Since `health` changed or the term began.
};

// How a node's clocks compare with its shard's time. Defaults while it does not know that time.
struct ClockHealth {
  Milliseconds wall_offset{};  // The wall clock minus the shard time.
  bool is_wall_faulty = false;
  bool is_monotonic_faulty = false;  // It runs at a wrong rate.

  bool is_faulty() const { return is_wall_faulty || is_monotonic_faulty; }
};

// The state of a leader that cannot commit, because no member of another zone has its log.
struct ZoneWait {
  NodeId voter_id;  // Of another zone.
  Duration voter_silence = Duration::max();
  Duration learner_silence = Duration::max();  // Of the requested replacement, if there is one.
};

inline constexpr std::string_view kWaitingForZoneReason =
    "elected, and waiting for the member in another zone, because a repair has put two into one";

}  // namespace slotkv
