#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "topology/map_digest.h"
#include "topology/map_records.h"
#include "util/format_version.h"

namespace slotkv {

// A maximal range of slots with one owner, whatever their epochs.
struct OwnedRange {
  SlotRange slots;
  ShardId owner;

  friend bool operator==(const OwnedRange&, const OwnedRange&) = default;
};

// A node's view of which shard owns each slot and which nodes form each shard. It holds committed
// facts only, but may be out of date, and a forced recovery can lose the entry that committed one.
// So no slot is served or deleted because of the map alone.
//
// Merging is commutative, associative and idempotent. A slot's owner may be a shard whose record
// has not arrived yet.
class ClusterMap {
 public:
  ClusterId get_cluster_id() const { return cluster_id_; }
  void set_cluster_id(ClusterId id);
  // Forgets the cluster, including its ID.
  void clear_records();
  // Increases with every change of this copy.
  uint64_t get_version() const { return version_; }
  // Increases when a node or spare is added or removed, or changes its address.
  uint64_t get_membership_version() const { return membership_version_; }
  // Increases with every change of a shard record.
  uint64_t get_shard_version() const { return shard_version_; }
  // Equal for copies that hold equal records.
  const MapDigest& get_digest() const { return digest_; }

  SlotAssignment get_assignment(Slot slot) const;
  // Covers all slots, in ascending order.
  const std::vector<AssignedRange>& get_assigned_ranges() const { return runs_; }
  // Both omit unassigned slots.
  std::vector<OwnedRange> list_owned_ranges() const;
  std::map<ShardId, SlotSet> group_slots_by_owner() const;

  // These four omit removed shards.
  const std::map<ShardId, ShardRecord>& get_shards() const { return shards_; }
  const ShardRecord* find_shard(ShardId id) const;
  const ShardRecord* find_shard_of_node(NodeId id) const;  // Linear in the node count.
  std::vector<NodeRecord> list_members() const;

  // The shards that were added to the cluster and have not published a record yet.
  std::set<ShardId> list_planned_additions() const;

  const std::set<ShardId>& get_removed_shard_ids() const { return removed_shard_ids_; }
  bool is_shard_removed(ShardId id) const { return removed_shard_ids_.contains(id); }
  // Whether the shard is removed, or a primary after `term` has published it without the node.
  bool is_member_removed(ShardId shard_id, NodeId node_id, uint64_t term) const;
  // The same for a primary of a later recovery epoch than that of `term`.
  bool is_member_discarded(ShardId shard_id, NodeId node_id, uint64_t term) const;
  // Whether the primary has withdrawn the member because of an operator's drain.
  bool is_member_drained(ShardId shard_id, NodeId node_id) const;

  // These three omit removed spares.
  const std::map<SpareId, SpareRecord>& get_spares() const { return spares_; }
  const SpareRecord* find_spare(SpareId id) const;
  const SpareRecord* find_spare_at(const NodeAddress& address) const;  // Linear in their count.
  bool is_spare_removed(SpareId id) const { return removed_spare_ids_.contains(id); }

  // Each keeps the newer of the present and the given facts.
  void merge_assignment(SlotRange slots, SlotAssignment assignment);
  void merge_shard(const ShardRecord& record);
  // Adds a permanent tombstone, which is newer than every record of the shard.
  void merge_shard_removal(ShardId id);
  void merge_spare(const SpareRecord& record);
  void merge_spare_removal(SpareId id);  // Permanent, too.
  void merge_delta(const MapDelta& delta);
  // Adopts the cluster ID if there is none. Fails for malformed input or another cluster's map.
  Status merge_encoded(std::string_view encoded_map);

  std::string encode_map(FormatVersion max_version = kLatestFormatVersion) const;
  MapDelta export_buckets(const MapBucketSet& buckets) const;

  // For Gossip, the only consumer: the present value of each record that changed since the last
  // call of take_changes.
  bool has_changes() const {
    return !changed_slots_.is_empty() || !changed_shard_ids_.empty() || !changed_spare_ids_.empty();
  }
  MapDelta take_changes();

 private:
  struct MemberQuery {
    uint64_t map_version = 0;
    ShardId shard_id;
    NodeId node_id;

    friend bool operator==(const MemberQuery&, const MemberQuery&) = default;
  };
  struct MemberStatus {
    MemberQuery query;
    bool is_shard_removed = false;
    uint64_t removal_term = 0;  // Of a record that lacks the node. Otherwise zero.
    bool is_drained = false;
  };

  const MemberStatus& get_member_status(ShardId shard_id, NodeId node_id) const;
  size_t find_run_index(Slot slot) const;
  void split_run_before(Slot slot);
  void coalesce_runs(size_t begin_index, size_t end_index);
  void export_assignments(const SlotSet& slots, MapDelta& delta) const;

  ClusterId cluster_id_;
  uint64_t version_ = 0;
  uint64_t membership_version_ = 0;
  uint64_t shard_version_ = 0;
  // Run-length encoding of all slots: ascending, and adjacent runs have different assignments.
  std::vector<AssignedRange> runs_{AssignedRange{.slots = {Slot{0}, make_slot(kSlotCount - 1)}}};
  std::map<ShardId, ShardRecord> shards_;
  std::set<ShardId> removed_shard_ids_;
  std::map<SpareId, SpareRecord> spares_;
  std::set<SpareId> removed_spare_ids_;
  MapDigest digest_;
  // The last result. A node asks for its own status several times in each batch.
  mutable MemberStatus member_status_;
  SlotSet changed_slots_;
  std::set<ShardId> changed_shard_ids_;
  std::set<SpareId> changed_spare_ids_;
};

}  // namespace slotkv
