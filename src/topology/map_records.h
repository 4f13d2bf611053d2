#pragma once

// The records that make up a cluster map. Their field order is part of the disk and peer formats.

#include <cstdint>
#include <vector>

#include "util/endpoint.h"
#include "util/identifiers.h"
#include "util/node_profile.h"
#include "util/slot_set.h"

namespace slotkv {

struct NodeRecord {
  NodeId id;
  NodeAddress address;
  bool is_voter = true;
  bool is_serving = true;  // Clients may read from it, as its primary sees it.
  static constexpr size_t kVersion1FieldCount = 4;
  NodeProfile profile;        // The last one that a primary has received.
  bool is_slow = false;       // Compared with the other members. Includes the hold-off.
  bool is_withdrawn = false;  // It would serve, but its host is slow or draining.
  bool is_down = false;       // It does not answer its primary.

  bool is_up() const { return is_serving || is_withdrawn; }
  // Identifies the node's machine.
  const std::string& get_host() const {
    return profile.host_id.empty() ? address.host : profile.host_id;
  }
  const std::string& get_zone() const { return profile.zone; }
  friend auto operator<=>(const NodeRecord&, const NodeRecord&) = default;
};

// Published by a shard's primary. The record with the higher (term, sequence) wins. The remaining
// fields break ties, so that merging is commutative for every input.
struct ShardRecord {
  ShardId id;
  uint64_t term = 0;  // Zero until the shard's first primary has published the record.
  uint64_t sequence = 0;
  NodeId primary_id;  // One of `nodes`.
  std::vector<NodeRecord> nodes;
  static constexpr size_t kVersion1FieldCount = 5;
  bool is_primary_movable = false;  // The primary would move to even out the hosts.

  const NodeRecord* find_node(NodeId node_id) const;
  const NodeRecord& get_primary() const;

  bool is_valid() const { return id && find_node(primary_id) != nullptr; }
  friend auto operator<=>(const ShardRecord&, const ShardRecord&) = default;
};

// Drawn whenever a node becomes a spare.
using SpareId = Identifier<struct SpareIdTag>;

// Published by the spare itself. The record with the higher sequence wins.
struct SpareRecord {
  SpareId id;
  uint64_t sequence = 0;
  NodeRecord node;             // Each of the spare's processes has another node ID.
  uint64_t serving_bytes = 0;  // See MemoryLimits.
  ShardId claimant_id;         // Zero while the spare is available.

  friend auto operator<=>(const SpareRecord&, const SpareRecord&) = default;
};

// Of the slots that a new cluster gives its shards. Every other assignment is later.
inline constexpr SlotEpoch kInitialSlotEpoch{1};

// The assignment with the higher epoch wins. An unassigned slot has the zero value.
struct SlotAssignment {
  SlotEpoch epoch;
  ShardId owner;

  friend auto operator<=>(const SlotAssignment&, const SlotAssignment&) = default;
};

struct AssignedRange {
  SlotRange slots;
  SlotAssignment assignment;

  friend bool operator==(const AssignedRange&, const AssignedRange&) = default;
};

// `slot` must follow all slots of `ranges`.
void append_assignment(std::vector<AssignedRange>& ranges, Slot slot, SlotAssignment assignment);

// Any subset of a map's records.
struct MapDelta {
  std::vector<ShardRecord> shards;
  std::vector<ShardId> removed_shard_ids;
  std::vector<AssignedRange> assignments;
  static constexpr size_t kVersion1FieldCount = 3;
  std::vector<SpareRecord> spares;
  std::vector<SpareId> removed_spare_ids;
};

}  // namespace slotkv
