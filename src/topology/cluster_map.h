#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "util/endpoint.h"
#include "util/identifiers.h"
#include "util/slot_set.h"

namespace slotkv {

struct NodeRecord {
  NodeId id;
  NodeAddress address;
  bool is_voter = true;
  bool is_serving = true;  // As its primary sees it.

  friend bool operator==(const NodeRecord&, const NodeRecord&) = default;
};

// Published by a shard's primary. The record with the higher (term, sequence) wins.
struct ShardRecord {
  ShardId id;
  uint64_t term = 0;
  uint64_t sequence = 0;
  NodeId primary_id;
  std::vector<NodeRecord> nodes;

  const NodeRecord* find_node(NodeId node_id) const;
  const NodeRecord& get_primary() const;
};

// The assignment with the higher epoch wins.
struct SlotAssignment {
  SlotEpoch epoch;
  ShardId owner;

  friend bool operator==(const SlotAssignment&, const SlotAssignment&) = default;
};

// A node's view of which shard owns each slot and which nodes form each shard. It holds committed
// facts only, but may be out of date: it is a routing hint, and no safety property depends on it.
class ClusterMap {
 public:
  ClusterId get_cluster_id() const;
  void set_cluster_id(ClusterId id);
  // Increases with every change of this copy.
  uint64_t get_version() const;

  SlotAssignment get_assignment(Slot slot) const;
  const std::map<ShardId, ShardRecord>& get_shards() const;
  const ShardRecord* find_shard(ShardId id) const;
  const ShardRecord* find_shard_of_node(NodeId id) const;

  // Each keeps the newer of the present and the given facts.
  void merge_assignment(SlotRange slots, SlotAssignment assignment);
  void merge_shard(const ShardRecord& record);
  // Adopts the cluster ID if there is none. Fails for malformed input or another cluster's map.
  Status merge_encoded(std::string_view encoded_map);

  std::string encode_map() const;
};

}  // namespace slotkv
