#include "proxy/routing_table.h"

#include <algorithm>

#include "topology/cluster_map.h"

namespace slotkv {
namespace {

constexpr Duration kAvoidanceDuration = 1s;

}  // namespace

RoutingTable::RoutingTable(std::string zone, LinkGetter get_link, uint64_t random_seed)
    : shards_(1),
      zone_(std::move(zone)),
      get_link_(std::move(get_link)),
      random_seed_(random_seed) {}

Status RoutingTable::merge_update(const MapUpdate& update) {
  if (!update.cluster_id) {
    return {};
  }
  if (cluster_id_ && cluster_id_ != update.cluster_id) {
    return make_error("it belongs to cluster {}, but this proxy serves cluster {}",
                      format_identifier(update.cluster_id), format_identifier(cluster_id_));
  }
  cluster_id_ = update.cluster_id;
  is_complete_ |= update.is_complete;
  const size_t old_shard_count = shards_.size();
  for (const ShardId id : update.delta.removed_shard_ids) {
    ShardLinks& shard = get_shard(id);
    merged_record_count_ += std::exchange(shard.is_removed, true) ? 0 : 1;
    shard.record = {};
    shard.primary = nullptr;
    shard.replicas.clear();
  }
  for (const ShardRecord& record : update.delta.shards) {
    merge_shard(record);
  }
  for (const uint64_t new_version = version_ + 1;
       const AssignedRange& range : update.delta.assignments) {
    merge_assignment(range, new_version);
  }
  if (shards_.size() > old_shard_count) {  // An announced departure may name the new shard.
    std::ranges::fill(route_versions_, ++version_);
  }
  while (first_unowned_index_ < kSlotCount && owner_indexes_[first_unowned_index_] != 0) {
    ++first_unowned_index_;
  }
  return {};
}

std::string RoutingTable::encode_map() const {
  MapDelta delta;
  for (const auto& [id, shard] : shards_by_id_) {
    if (shard->is_removed) {
      delta.removed_shard_ids.push_back(id);
    } else if (shard->record.is_valid()) {
      delta.shards.push_back(shard->record);
    }
  }
  for (size_t index = 0; index < kSlotCount; ++index) {
    append_assignment(delta.assignments, make_slot(index), assignments_[index]);
  }
  ClusterMap map;
  map.set_cluster_id(cluster_id_);
  map.merge_delta(delta);
  return map.encode_map();
}

ShardLinks& RoutingTable::get_shard(ShardId id) {
  ShardLinks*& shard = shards_by_id_[id];
  if (shard == nullptr) {
    SLOTKV_CHECK(shards_.size() <= UINT16_MAX);
    shards_.push_back(
        std::make_unique<ShardLinks>(ShardLinks{id, static_cast<uint16_t>(shards_.size())}));
    route_versions_.push_back(0);
    shard = shards_.back().get();
  }
  return *shard;
}

void RoutingTable::merge_shard(const ShardRecord& record) {
  ShardLinks& shard = get_shard(record.id);
  if (shard.is_removed || record <= shard.record) {
    return;
  }
  for (const NodeRecord& node : shard.record.nodes) {
    if (record.find_node(node.id) != nullptr) {
      get_link_(node.address.get_client_endpoint()).remove_member(node.id);
    }
  }
  shard.record = record;
  ++merged_record_count_;
  shard.is_down = false;
  shard.replicas.clear();
  const auto is_in_own_zone = [this](const NodeRecord& node) {
    return !zone_.empty() && node.get_zone() == zone_;
  };
  // Each proxy has its own order, so that it fills batches on one replica while all proxies
  // together use every replica.
  std::vector<NodeRecord> nodes = record.nodes;
  std::ranges::sort(nodes, {}, [&](const NodeRecord& node) {
    return std::pair(!is_in_own_zone(node), Random(random_seed_ ^ node.id.value)());
  });
  for (const NodeRecord& node : nodes) {
    NodeLink& link = get_link_(node.address.get_client_endpoint());
    link.add_member(node.id);
    if (node.id == record.primary_id) {
      if (std::exchange(shard.primary, &link) != &link && !link.get_departures().empty()) {
        handle_departure_change(link);
      }
      shard.is_primary_in_own_zone = is_in_own_zone(node);
    } else if (node.is_serving) {
      shard.replicas.push_back({&link, is_in_own_zone(node)});
    }
    if (node.is_serving) {
      link.clear_backoff();
    }
  }
}

void RoutingTable::merge_assignment(const AssignedRange& range, uint64_t new_version) {
  if (!range.assignment.owner) {
    return;
  }
  ShardLinks& owner = get_shard(range.assignment.owner);
  for (size_t index = range.slots.first.value; index <= range.slots.last.value; ++index) {
    if (range.assignment <= assignments_[index]) {
      continue;
    }
    if (ShardLinks* former_owner = find_owner(make_slot(index))) {
      route_versions_[former_owner->index] = former_owner->slot_version = new_version;
      former_owner->slots.erase_set({{{make_slot(index), make_slot(index)}}});
    }
    owner.slots.insert_slot(make_slot(index));
    assignments_[index] = range.assignment;
    owner_indexes_[index] = owner.index;
    owner.slot_version = owner.gain_version = version_ = new_version;
    route_versions_[owner.index] = new_version;
    owner.min_position = kUnknownReadPosition;
  }
}

void RoutingTable::handle_departure_change(const NodeLink& link) {
  ++version_;
  for (const std::unique_ptr<ShardLinks>& shard : shards_) {
    if (shard && shard->primary == &link) {
      route_versions_[shard->index] = version_;
      shard->may_have_departures = !link.get_departures().empty();
    }
  }
}

std::vector<Slot> RoutingTable::select_slot_per_owner(const SlotSet& slots) const {
  std::vector<Slot> selected;
  std::vector<uint8_t> has_slot(shards_.size());
  has_slot[0] = 1;
  for (const SlotRange range : slots.ranges) {
    for (size_t index = range.first.value; index <= range.last.value; ++index) {
      if (has_slot[owner_indexes_[index]] == 0) {
        has_slot[owner_indexes_[index]] = 1;
        selected.push_back(make_slot(index));
      }
    }
  }
  return selected;
}

ShardLinks* RoutingTable::find_target(const ShardLinks& owner, Slot slot) const {
  if (owner.primary == nullptr) {
    return nullptr;
  }
  for (const SlotDeparture& departure : owner.primary->get_departures()) {
    if (departure.slots.contains(slot)) {
      const auto target = shards_by_id_.find(departure.target_id);
      return target != shards_by_id_.end() ? target->second : nullptr;
    }
  }
  return nullptr;
}

SlotSet RoutingTable::list_owned_slots(const ShardLinks* owner) const {
  if (owner != nullptr) {
    return owner->slots;
  }
  SlotSet slots;
  for (size_t index = first_unowned_index_; index < kSlotCount; ++index) {
    if (owner_indexes_[index] == 0) {
      slots.insert_slot(make_slot(index));
    }
  }
  return slots;
}

std::vector<const NodeRecord*> RoutingTable::list_members() const {
  std::vector<const NodeRecord*> members;
  for (const auto& [id, shard] : shards_by_id_) {
    for (const NodeRecord& node : shard->record.nodes) {
      if (!shard->is_removed) {
        members.push_back(&node);
      }
    }
  }
  return members;
}

SlotSet RoutingTable::list_assigned_slots() const {
  SlotSet assigned{{kAllSlots}};
  assigned.erase_set(list_owned_slots(nullptr));
  return assigned;
}

void RoutingTable::send_view(const ShardLinks& shard, NodeLink& link) const {
  const ViewVersion version{shard.id, shard.record.term, shard.slot_version, shard.is_down};
  if (version == link.get_view_version()) [[likely]] {
    return;
  }
  ProxyView view{.term = version.term, .is_shard_down = version.is_shard_down};
  for (const Slot slot : shard.slots.list_slots()) {
    const uint64_t epoch = assignments_[slot.value].epoch.value;
    if (view.ranges.empty() || view.ranges.back().epoch != epoch ||
        view.ranges.back().slots.last.value + 1 != slot.value) {
      view.ranges.push_back({{slot, slot}, epoch});
    }
    view.ranges.back().slots.last = slot;
  }
  link.send_view(version, view);
}

NodeLink* RoutingTable::select_reader(const ShardLinks& shard, MonotonicTime now) {
  for (const ShardLinks::Replica& replica : shard.replicas) {
    if (!replica.is_in_own_zone && shard.is_primary_in_own_zone &&
        shard.primary->serves_shard(shard.id)) {
      break;
    }
    if (replica.link->serves_shard(shard.id) &&
        (replica.link != shard.avoided_replica || now >= shard.avoided_until)) {
      return replica.link;
    }
  }
  return shard.primary;
}

bool RoutingTable::avoid_replica(ShardLinks& shard, const NodeLink& link, MonotonicTime now) {
  if (now < shard.avoided_until) {
    return shard.avoided_replica == &link;
  }
  shard.avoided_replica = &link;
  shard.avoided_until = now + kAvoidanceDuration;
  return true;
}

}  // namespace slotkv
