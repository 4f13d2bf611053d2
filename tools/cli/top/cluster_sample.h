#pragma once

#include <map>
#include <string>
#include <vector>

#include "cli/cluster/cluster_client.h"

namespace slotkv::cli {

struct SlotSample {
  uint64_t key_count = 0;
  uint64_t memory_bytes = 0;
  uint64_t read_count = 0;
  uint64_t write_count = 0;
  uint64_t cpu_us = 0;
  uint64_t network_bytes = 0;
};

// Per second.
struct KeyRates {
  uint64_t cpu_us = 0;
  uint64_t network_bytes = 0;
};

struct NodeSample {
  std::string info;  // The reply to INFO. Empty if the node did not answer.
  std::string error;
  std::map<Slot, SlotSample> slots;  // Omits the slots without accesses.
  SlotSet sampled_slots;             // Includes them.
  std::map<std::string, KeyRates> hot_keys;

  // Both return the zero value for a missing field.
  std::string_view get_text(std::string_view field_name) const;
  uint64_t get_number(std::string_view field_name) const;
};

// A running migration or import.
struct TransferActivity {
  std::string kind;
  std::string slots;
  std::string source;  // A shard's abbreviated ID, or an import's name.
  ShardId target_id;
  std::string state;
  uint64_t byte_count = 0;  // Unsent for a migration, staged for an import.
};

// The counters of all nodes at about one instant.
struct ClusterSample {
  ClusterMap map;
  std::map<NodeId, NodeSample> nodes;  // Has every node of `map`.
  Result<std::vector<TransferActivity>> transfers = std::vector<TransferActivity>();
};

// Refreshes the map if some node can provide it.
ClusterSample fetch_cluster_sample(ClusterClient& cluster);

}  // namespace slotkv::cli
