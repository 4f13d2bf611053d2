#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "client/slot_map.h"

namespace slotkv::bench {

// Both kinds of index stay valid for the lifetime of their RoutingTable.
using NodeIndex = uint32_t;
using ShardIndex = uint16_t;

// One worker thread's view of the cluster. Any part of it may be stale.
class RoutingTable {
 public:
  // Requires a map with at least one shard, to which slots without an owner are routed.
  explicit RoutingTable(const client::SlotMap& map) { apply_map(map); }

  // Takes slots and members from `map`. Known shards keep their primaries: redirects and probes
  // report a failover sooner than the gossip behind a map does.
  void apply_map(const client::SlotMap& map);

  // Routes the slot to the shard of the named node, which is returned. An unknown node forms a
  // shard of its own until a map lists it.
  NodeIndex apply_redirect(const client::Redirect& redirect);

  // Returns a node that forms a shard without slots.
  NodeIndex add_proxy(const Endpoint& endpoint) { return get_members(add_shard(endpoint)).front(); }

  void set_primary(NodeIndex node);

  ShardIndex get_slot_shard(Slot slot) const { return slot_shards_[slot.value]; }
  bool is_same_shard(Slot first, Slot second) const {
    return get_slot_shard(first) == get_slot_shard(second);
  }
  // Returns a slot of `shard`. Random values of `start` give slots from all parts of its ranges.
  std::optional<Slot> find_shard_slot(ShardIndex shard, Slot start) const;

  // The primary comes first.
  std::span<const NodeIndex> get_members(ShardIndex shard) const { return shard_members_[shard]; }
  ShardIndex get_node_shard(NodeIndex node) const { return nodes_[node].shard; }
  bool is_primary(NodeIndex node) const { return get_members(get_node_shard(node))[0] == node; }
  bool is_member(NodeIndex node) const;
  const Endpoint& get_endpoint(NodeIndex node) const { return nodes_[node].endpoint; }

 private:
  struct Node {
    Endpoint endpoint;
    ShardIndex shard = 0;
  };

  NodeIndex assign_node(const Endpoint& endpoint, ShardIndex shard);
  ShardIndex add_shard(const Endpoint& primary);
  std::optional<ShardIndex> find_shard(std::span<const client::MappedNode> members) const;

  std::vector<Node> nodes_;
  std::map<Endpoint, NodeIndex> node_indexes_;
  std::vector<std::vector<NodeIndex>> shard_members_;
  std::vector<ShardIndex> slot_shards_ = std::vector<ShardIndex>(kSlotCount);
};

}  // namespace slotkv::bench
