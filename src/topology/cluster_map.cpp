#include "topology/cluster_map.h"

#include <algorithm>

#include "util/recovery_epoch.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr uint32_t kMapFormatVersion = 1;

struct EncodedMap {
  uint32_t format_version = kMapFormatVersion;
  ClusterId cluster_id;
  MapDelta records;

  bool is_valid() const { return format_version == kMapFormatVersion; }
};

bool has_same_members(const ShardRecord& left, const ShardRecord& right) {
  return std::ranges::equal(left.nodes, right.nodes, [](const auto& first, const auto& second) {
    return first.id == second.id && first.address == second.address;
  });
}

}  // namespace

void ClusterMap::set_cluster_id(ClusterId id) {
  if (id != cluster_id_) {
    cluster_id_ = id;
    ++version_;
  }
}

void ClusterMap::clear_records() {
  const ClusterMap previous = std::exchange(*this, {});
  version_ = previous.version_ + 1;
  membership_version_ = previous.membership_version_ + 1;
}

SlotAssignment ClusterMap::get_assignment(Slot slot) const {
  return runs_[find_run_index(slot)].assignment;
}

std::vector<OwnedRange> ClusterMap::list_owned_ranges() const {
  std::vector<OwnedRange> ranges;
  ShardId previous_owner;
  for (const auto& [slots, assignment] : runs_) {
    if (assignment.owner && assignment.owner == previous_owner) {
      ranges.back().slots.last = slots.last;
    } else if (assignment.owner) {
      ranges.push_back({slots, assignment.owner});
    }
    previous_owner = assignment.owner;
  }
  return ranges;
}

std::map<ShardId, SlotSet> ClusterMap::group_slots_by_owner() const {
  std::map<ShardId, SlotSet> slots_by_owner;
  for (const auto& [slots, owner] : list_owned_ranges()) {
    slots_by_owner[owner].insert_range(slots);
  }
  return slots_by_owner;
}

const ShardRecord* ClusterMap::find_shard(ShardId id) const {
  const auto entry = shards_.find(id);
  return entry == shards_.end() ? nullptr : &entry->second;
}

const ShardRecord* ClusterMap::find_shard_of_node(NodeId id) const {
  for (const auto& [shard_id, shard] : shards_) {
    if (shard.find_node(id) != nullptr) {
      return &shard;
    }
  }
  return nullptr;
}

std::set<ShardId> ClusterMap::list_planned_additions() const {
  std::set<ShardId> ids;
  for (const auto& [id, shard] : shards_) {
    if (shard.term == 0) {
      ids.insert(id);
    }
  }
  for (const AssignedRange& run : runs_) {
    if (run.assignment.epoch == kInitialSlotEpoch) {
      ids.erase(run.assignment.owner);
    }
  }
  return ids;
}

const ClusterMap::MemberStatus& ClusterMap::get_member_status(ShardId shard_id,
                                                              NodeId node_id) const {
  if (const MemberQuery query{version_, shard_id, node_id}; query != member_status_.query) {
    const ShardRecord* shard = find_shard(shard_id);
    const NodeRecord* node = shard != nullptr ? shard->find_node(node_id) : nullptr;
    member_status_ = {
        .query = query,
        .is_shard_removed = is_shard_removed(shard_id),
        .removal_term = shard != nullptr && node == nullptr ? shard->term : 0,
        .is_drained = node != nullptr && node->is_withdrawn && node->profile.is_draining};
  }
  return member_status_;
}

bool ClusterMap::is_member_drained(ShardId shard_id, NodeId node_id) const {
  return get_member_status(shard_id, node_id).is_drained;
}

const SpareRecord* ClusterMap::find_spare(SpareId id) const {
  const auto entry = spares_.find(id);
  return entry == spares_.end() ? nullptr : &entry->second;
}

const SpareRecord* ClusterMap::find_spare_at(const NodeAddress& address) const {
  for (const auto& [id, spare] : spares_) {
    if (spare.node.address == address) {
      return &spare;
    }
  }
  return nullptr;
}

bool ClusterMap::is_member_removed(ShardId shard_id, NodeId node_id, uint64_t term) const {
  const MemberStatus& status = get_member_status(shard_id, node_id);
  return status.is_shard_removed || status.removal_term > term;
}

bool ClusterMap::is_member_discarded(ShardId shard_id, NodeId node_id, uint64_t term) const {
  return is_member_removed(shard_id, node_id, get_first_term(get_recovery_epoch(term) + 1) - 1);
}

std::vector<NodeRecord> ClusterMap::list_members() const {
  std::vector<NodeRecord> members;
  for (const auto& [id, shard] : shards_) {
    members.insert(members.end(), shard.nodes.begin(), shard.nodes.end());
  }
  return members;
}

void ClusterMap::merge_assignment(SlotRange slots, SlotAssignment assignment) {
  // Most calls repeat known facts, and must not pay for splitting runs.
  if (std::all_of(&runs_[find_run_index(slots.first)], &runs_[find_run_index(slots.last)] + 1,
                  [&](const AssignedRange& run) { return run.assignment >= assignment; })) {
    return;
  }
  split_run_before(slots.first);
  if (const size_t next_slot = slots.last.value + size_t{1}; next_slot < kSlotCount) {
    split_run_before(make_slot(next_slot));
  }
  const size_t begin_index = find_run_index(slots.first);
  const size_t end_index = find_run_index(slots.last) + 1;
  for (size_t index = begin_index; index < end_index; ++index) {
    if (AssignedRange& run = runs_[index]; run.assignment < assignment) {
      digest_.replace_assignment(run.slots, run.assignment, assignment);
      run.assignment = assignment;
      changed_slots_.insert_range(run.slots);
    }
  }
  coalesce_runs(std::max<size_t>(begin_index, 1) - 1, std::min(end_index + 1, runs_.size()));
  ++version_;
}

void ClusterMap::merge_shard(const ShardRecord& record) {
  SLOTKV_CHECK(record.is_valid());
  const ShardRecord* present = find_shard(record.id);
  if (present != nullptr ? record <= *present : is_shard_removed(record.id)) {
    return;
  }
  if (present == nullptr || !has_same_members(*present, record)) {
    ++membership_version_;
  }
  if (present != nullptr) {
    digest_.subtract_shard(*present);
  }
  digest_.add_shard(record);
  shards_[record.id] = record;
  changed_shard_ids_.insert(record.id);
  ++shard_version_;
  ++version_;
}

void ClusterMap::merge_shard_removal(ShardId id) {
  if (!removed_shard_ids_.insert(id).second) {
    return;
  }
  if (const auto entry = shards_.extract(id)) {
    digest_.subtract_shard(entry.mapped());
    ++membership_version_;
  }
  digest_.add_tombstone(id);
  changed_shard_ids_.insert(id);
  ++shard_version_;
  ++version_;
}

void ClusterMap::merge_spare(const SpareRecord& record) {
  const SpareRecord* present = find_spare(record.id);
  if (present != nullptr ? record <= *present : is_spare_removed(record.id)) {
    return;
  }
  if (present != nullptr) {
    digest_.subtract_spare(*present);
  } else {
    ++membership_version_;
  }
  digest_.add_spare(record);
  spares_[record.id] = record;
  changed_spare_ids_.insert(record.id);
  ++version_;
}

void ClusterMap::merge_spare_removal(SpareId id) {
  if (!removed_spare_ids_.insert(id).second) {
    return;
  }
  if (const auto entry = spares_.extract(id)) {
    digest_.subtract_spare(entry.mapped());
    ++membership_version_;
  }
  digest_.add_tombstone(id);
  changed_spare_ids_.insert(id);
  ++version_;
}

void ClusterMap::merge_delta(const MapDelta& delta) {
  for (const SpareRecord& record : delta.spares) {
    merge_spare(record);
  }
  for (const SpareId id : delta.removed_spare_ids) {
    merge_spare_removal(id);
  }
  for (const ShardRecord& record : delta.shards) {
    merge_shard(record);
  }
  for (const ShardId id : delta.removed_shard_ids) {
    merge_shard_removal(id);
  }
  for (const auto& [slots, assignment] : delta.assignments) {
    merge_assignment(slots, assignment);
  }
}

Status ClusterMap::merge_encoded(std::string_view encoded_map) {
  const std::optional<EncodedMap> decoded = decode_value<EncodedMap>(encoded_map);
  if (!decoded) {
    return make_error("the cluster map is malformed or does not have format_version={}",
                      kMapFormatVersion);
  }
  if (cluster_id_ && decoded->cluster_id != cluster_id_) {
    return make_error("the map belongs to cluster {}, expected {}",
                      format_identifier(decoded->cluster_id), format_identifier(cluster_id_));
  }
  set_cluster_id(decoded->cluster_id);
  merge_delta(decoded->records);
  return {};
}

std::string ClusterMap::encode_map(FormatVersion max_version) const {
  return encode_value(
      EncodedMap{.cluster_id = cluster_id_, .records = export_buckets(MapBucketSet().set())},
      max_version);
}

MapDelta ClusterMap::export_buckets(const MapBucketSet& buckets) const {
  MapDelta delta;
  for (const auto& [id, shard] : shards_) {
    if (buckets[get_shard_bucket(id)]) {
      delta.shards.push_back(shard);
    }
  }
  for (const ShardId id : removed_shard_ids_) {
    if (buckets[get_shard_bucket(id)]) {
      delta.removed_shard_ids.push_back(id);
    }
  }
  for (const auto& [id, spare] : spares_) {
    if (buckets[get_spare_bucket(id)]) {
      delta.spares.push_back(spare);
    }
  }
  std::ranges::copy_if(removed_spare_ids_, std::back_inserter(delta.removed_spare_ids),
                       [&](SpareId id) { return buckets[get_spare_bucket(id)]; });
  SlotSet slots;
  for (size_t bucket_index = 0; bucket_index < kSlotBucketCount; ++bucket_index) {
    if (buckets[bucket_index]) {
      slots.insert_range(get_bucket_slots(bucket_index));
    }
  }
  export_assignments(slots, delta);
  return delta;
}

MapDelta ClusterMap::take_changes() {
  MapDelta delta;
  for (const ShardId id : std::exchange(changed_shard_ids_, {})) {
    if (const ShardRecord* shard = find_shard(id)) {
      delta.shards.push_back(*shard);
    } else {
      delta.removed_shard_ids.push_back(id);
    }
  }
  for (const SpareId id : std::exchange(changed_spare_ids_, {})) {
    if (const SpareRecord* spare = find_spare(id)) {
      delta.spares.push_back(*spare);
    } else {
      delta.removed_spare_ids.push_back(id);
    }
  }
  export_assignments(std::exchange(changed_slots_, {}), delta);
  return delta;
}

size_t ClusterMap::find_run_index(Slot slot) const {
  const auto get_last_slot = [](const AssignedRange& run) { return run.slots.last; };
  return std::ranges::lower_bound(runs_, slot, {}, get_last_slot) - runs_.begin();
}

void ClusterMap::split_run_before(Slot slot) {
  const size_t index = find_run_index(slot);
  AssignedRange lower_part = runs_[index];
  if (lower_part.slots.first < slot) {
    lower_part.slots.last = make_slot(slot.value - 1);
    runs_[index].slots.first = slot;
    runs_.insert(runs_.begin() + static_cast<ptrdiff_t>(index), lower_part);
  }
}

void ClusterMap::coalesce_runs(size_t begin_index, size_t end_index) {
  const auto end = runs_.begin() + static_cast<ptrdiff_t>(end_index);
  auto output = runs_.begin() + static_cast<ptrdiff_t>(begin_index);
  for (auto input = output + 1; input != end; ++input) {
    if (input->assignment == output->assignment) {
      output->slots.last = input->slots.last;
    } else {
      *++output = *input;
    }
  }
  runs_.erase(output + 1, end);
}

void ClusterMap::export_assignments(const SlotSet& slots, MapDelta& delta) const {
  for (const SlotRange range : slots.ranges) {
    const size_t last_index = find_run_index(range.last);
    for (size_t index = find_run_index(range.first); index <= last_index; ++index) {
      if (const AssignedRange& run = runs_[index]; run.assignment != SlotAssignment{}) {
        const SlotRange overlap{std::max(range.first, run.slots.first),
                                std::min(range.last, run.slots.last)};
        delta.assignments.push_back({overlap, run.assignment});
      }
    }
  }
}

}  // namespace slotkv
