#include "bench/driver/routing_table.h"

#include <algorithm>
#include <set>

namespace slotkv::bench {

void RoutingTable::apply_map(const client::SlotMap& map) {
  std::set<ShardIndex> updated_shards;
  for (const client::MappedShard& mapped_shard : map.get_shards()) {
    const std::vector<client::MappedNode> mapped_members = mapped_shard.list_members();
    std::optional<ShardIndex> shard = find_shard(mapped_members);
    if (!shard || updated_shards.contains(*shard)) {
      shard = add_shard(mapped_shard.primary.endpoint);
    }
    updated_shards.insert(*shard);

    std::vector<NodeIndex>& members = shard_members_[*shard];
    members.resize(1);
    for (const client::MappedNode& member : mapped_members) {
      if (const NodeIndex node = assign_node(member.endpoint, *shard); node != members[0]) {
        members.push_back(node);
      }
    }
    for (const SlotRange range : mapped_shard.slots.ranges) {
      std::fill_n(slot_shards_.begin() + range.first.value, range.count_slots(), *shard);
    }
  }
}

NodeIndex RoutingTable::apply_redirect(const client::Redirect& redirect) {
  if (!node_indexes_.contains(redirect.endpoint)) {
    add_shard(redirect.endpoint);
  }
  const NodeIndex node = node_indexes_.at(redirect.endpoint);
  slot_shards_[redirect.slot.value] = get_node_shard(node);
  return node;
}

void RoutingTable::set_primary(NodeIndex node) {
  std::vector<NodeIndex>& members = shard_members_[get_node_shard(node)];
  if (!is_member(node)) {
    members.push_back(node);
  }
  std::iter_swap(members.begin(), std::ranges::find(members, node));
}

std::optional<Slot> RoutingTable::find_shard_slot(ShardIndex shard, Slot start) const {
  constexpr size_t kStride = 10125;  // Odd, so the loop visits every slot.
  for (size_t step = 0; step < kSlotCount; ++step) {
    const Slot slot = make_slot((start.value + step * kStride) % kSlotCount);
    if (get_slot_shard(slot) == shard) {
      return slot;
    }
  }
  return std::nullopt;
}

bool RoutingTable::is_member(NodeIndex node) const {
  return std::ranges::count(get_members(get_node_shard(node)), node) > 0;
}

NodeIndex RoutingTable::assign_node(const Endpoint& endpoint, ShardIndex shard) {
  const auto [entry, is_new] = node_indexes_.try_emplace(endpoint, nodes_.size());
  if (is_new) {
    nodes_.push_back({endpoint});
  }
  nodes_[entry->second].shard = shard;
  return entry->second;
}

ShardIndex RoutingTable::add_shard(const Endpoint& primary) {
  const auto shard = static_cast<ShardIndex>(shard_members_.size());
  shard_members_.push_back({assign_node(primary, shard)});
  return shard;
}

std::optional<ShardIndex> RoutingTable::find_shard(
    std::span<const client::MappedNode> members) const {
  for (const client::MappedNode& member : members) {
    if (const auto entry = node_indexes_.find(member.endpoint); entry != node_indexes_.end()) {
      return get_node_shard(entry->second);
    }
  }
  return std::nullopt;
}

}  // namespace slotkv::bench
