#pragma once

// The messages of PeerChannel::kGossip. A change travels as one MapDelta. Repair between nodes A
// and B takes up to four messages, and stops at the first step that finds no difference:
//
//   A -> B  RootDigest
//   B -> A  BucketDigests   all of B's buckets
//   A -> B  BucketContents  A's records of the buckets that differ
//   B -> A  MapDelta        B's records of the buckets that still differ

#include <variant>
#include <vector>

#include "topology/map_digest.h"
#include "util/clock.h"

namespace slotkv {

struct BucketDigest {
  uint8_t bucket_index = 0;
  uint64_t digest = 0;

  bool is_valid() const { return bucket_index < kMapBucketCount; }
};

struct GossipMessage {
  struct RootDigest {
    uint64_t digest = 0;
  };
  struct BucketDigests {
    std::vector<BucketDigest> digests;
  };
  struct BucketContents {
    std::vector<BucketDigest> digests;
    MapDelta records;
  };
  // The sender's GossipClock. It accompanies each RootDigest.
  struct ClockReport {
    Duration time{};

    bool is_valid() const { return time >= Duration::zero() && time < Duration::max() / 4; }
  };
  // From a process that needs proof that its node was not discarded (node/membership_check.h).
  struct MembershipQuery {
    ShardId shard_id;
    NodeId node_id;
    uint64_t term = 0;
    uint64_t nonce = 0;
  };
  // Sent only by a node that knows of no such repair.
  struct MembershipReply {
    uint64_t nonce = 0;
    NodeId sender_id;
    bool is_confirmed_member = false;  // The sender is in the same shard and has its own proof.
  };
  // From a primary that needs the spare, or has added it as a learner (node/spare_node.h).
  struct SpareClaim {
    SpareId spare_id;
    ShardRecord shard;
    static constexpr size_t kVersion2FieldCount = 2;
    std::optional<UnixTime> shard_time;
  };
  // The spare's durable record. It grants the claim of the shard that it names.
  struct SpareReply {
    SpareRecord record;
  };
  // From a moved member without a primary (node/member_locator.h).
  struct LocationQuery {
    ShardId shard_id;
    NodeId node_id;
  };
  // From where another member of the recipient's shard has sent a LocationQuery.
  struct MemberLocation {
    NodeId node_id;
    Endpoint endpoint;
  };
  // Only version 0.3.0 sends and reads these two.
  struct OwnershipQuery {
    std::vector<AssignedRange> assignments;
  };
  struct OwnershipReply {
    std::vector<AssignedRange> activated_assignments;
    std::vector<AssignedRange> unknown_assignments;  // The sender is not prepared for them either.
  };
  // From a ShardRegistrar, or from a recovered primary of version 0.3.0, to another shard.
  struct AssignmentQuery {
    ShardId shard_id;
    uint64_t term = 0;
  };
  struct AssignmentReply {
    ShardId sender_id;
    ShardId recipient_id;
    uint64_t query_term = 0;
    std::vector<AssignedRange> assignments;  // All that the sender's log has committed.
    std::vector<ShardId> known_shard_ids;
    SlotSet prepared_slots;  // A lost decision of the recipient can still activate them.
    std::vector<ShardId> discoverable_shard_ids;  // For ShardRegistrar, which also sends the query.
  };
  // To the witness of a suspension, or to a candidate for that role (node/suspension_arbiter.h).
  struct SurvivorQuery {
    ShardId shard_id;
    uint64_t suspension_term = 0;
    uint64_t suspension_index = 0;
    IncarnationId witness_incarnation;  // Any other process decides nothing.
    NodeId proposed_id;                 // Zero to read the decision.
  };
  struct SurvivorReply {
    SurvivorQuery query;
    IncarnationId sender_incarnation;
    NodeId survivor_id;  // Zero while there is no decision.
  };
  // An encoded CatalogMessage (node/catalog_replicator.h).
  struct CatalogPayload {
    std::string bytes;
  };
  // From a saturated primary to the other primaries (node/hot_slot_spreader.h).
  struct LoadQuery {
    uint64_t nonce = 0;
  };
  // See SpreadTarget.
  struct LoadReply {
    uint64_t nonce = 0;
    ShardId shard_id;
    bool is_idle = false;  // No job or maintenance keeps it from receiving a slot.
    bool has_backup = false;
    uint64_t server_id = 0;
    uint64_t cpu_percent = 0;
    uint64_t load = 0;
    uint64_t staging_limit_bytes = 0;
  };
  // From a hot replica to its primary (node/move_arbiter.h).
  struct MoveRequest {
    NodeId node_id;
    MonotonicTime send_time;
  };
  struct MoveGrant {
    MoveRequest request;
    uint64_t term = 0;
  };
  // Between the voters of a shard (node/member_prober.h).
  struct MemberProbe {
    NodeId recipient_id;
    UnixTime wall_time;
    bool is_clock_suspected = false;  // The recipient should compare its clock with the others.

    bool is_valid() const { return is_in_time_range(wall_time.time_since_epoch()); }
  };
  struct MemberProbeReply {
    MemberProbe probe;
    UnixTime wall_time;
    bool is_clock_outlier = false;  // The sender's wall clock disagrees with all other voters'.

    bool is_valid() const { return is_in_time_range(wall_time.time_since_epoch()); }
  };
  using Body =
      std::variant<MapDelta, RootDigest, BucketDigests, BucketContents, ClockReport,
                   MembershipQuery, MembershipReply, SpareClaim, SpareReply, LocationQuery,
                   MemberLocation, OwnershipQuery, OwnershipReply, AssignmentQuery, AssignmentReply,
                   SurvivorQuery, SurvivorReply, CatalogPayload, LoadQuery, LoadReply, MoveRequest,
                   MoveGrant, MemberProbe, MemberProbeReply>;

  ClusterId cluster_id;
  Body body;
};

}  // namespace slotkv
