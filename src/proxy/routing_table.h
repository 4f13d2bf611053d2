#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <map>

#include "proxy/node_link.h"
#include "util/random.h"

namespace slotkv {

// The links to one shard's members. It lasts as long as the proxy, even if the shard is removed.
struct ShardLinks {
  struct Replica {
    NodeLink* link = nullptr;
    bool is_in_own_zone = false;
  };

  ShardId id;
  uint16_t index = 0;  // Dense, for the tables of the clients.
  // A request has timed out since the primary last served one, so others do not wait.
  bool is_down = false;
  bool may_have_departures = false;  // False if `primary` has none.
  NodeLink* primary = nullptr;
  std::optional<MonotonicTime> unusable_since;  // While the link to the primary takes no request.
  bool is_primary_in_own_zone = false;
  std::vector<Replica> replicas;  // The serving ones, in the order of preference.
  const NodeLink* avoided_replica = nullptr;
  MonotonicTime avoided_until;

  // The RoutingTable version at which the shard last gained a slot.
  uint64_t gain_version = 0;
  uint64_t slot_version = 0;  // Likewise for a gain or a loss.
  // A position that was current after the last gain. A replica behind it may still have a slot from
  // before that slot left the shard and returned.
  ReadPosition min_position = kUnknownReadPosition;

  bool is_removed = false;
  SlotSet slots;
  ShardRecord record;

  bool is_usable() const { return primary != nullptr && primary->serves_shard(id); }
  bool has_reachable_primary() const { return is_usable() && !primary->denies_primary_role(); }
  bool is_member_up(const NodeLink& link) const {
    return std::ranges::any_of(record.nodes, [&](const NodeRecord& node) {
      return node.is_up() && node.address.get_client_endpoint() == link.get_endpoint();
    });
  }
};

// A proxy's copy of the cluster map, in the form that routing needs.
class RoutingTable {
 public:
  using LinkGetter = std::function<NodeLink&(const Endpoint&)>;

  RoutingTable(std::string zone, LinkGetter get_link, uint64_t random_seed);

  // Fails for another cluster's map.
  Status merge_update(const MapUpdate& update);

  // Whether a node has sent its whole map.
  bool is_complete() const { return is_complete_; }
  // Increases when slots change their owner, or are announced to.
  uint64_t get_version() const { return version_; }
  // Increases whenever the members of a shard may have changed.
  uint64_t count_merged_records() const { return merged_record_count_; }
  // Returns the version at which a slot of the shard last changed its owner or next owner.
  uint64_t get_route_version(uint16_t shard_index) const { return route_versions_[shard_index]; }
  void handle_departure_change(const NodeLink& link);
  ShardLinks* find_owner(Slot slot) const { return shards_[owner_indexes_[slot.value]].get(); }
  uint16_t get_owner_index(Slot slot) const { return owner_indexes_[slot.value]; }  // Or zero.
  ShardLinks& get_shard_at(uint16_t index) const { return *shards_[index]; }
  // A slot that has an owner never loses it.
  std::optional<Slot> find_slot_without_owner() const {
    return first_unowned_index_ < kSlotCount ? std::optional(make_slot(first_unowned_index_))
                                             : std::nullopt;
  }
  // Returns the target of the migration of `slot` that its primary has announced, or null.
  ShardLinks* find_next_owner(Slot slot) const {
    const ShardLinks* owner = find_owner(slot);
    return owner != nullptr && owner->may_have_departures ? find_target(*owner, slot) : nullptr;
  }
  SlotSet list_owned_slots(const ShardLinks* owner) const;  // `owner` may be null.
  // Sends the ProxyView of `shard` unless the node has it.
  void send_view(const ShardLinks& shard, NodeLink& link) const;
  // Returns one of `slots` for each of their owners.
  std::vector<Slot> select_slot_per_owner(const SlotSet& slots) const;
  SlotSet list_assigned_slots() const;
  std::vector<const NodeRecord*> list_members() const;
  // The map has no spares.
  std::string encode_map() const;
  // Includes the removed ones.
  const std::map<ShardId, ShardLinks*>& get_shards() const { return shards_by_id_; }

  // Returns the member that should serve the shard's replica reads. It may be unusable or null.
  static NodeLink* select_reader(const ShardLinks& shard, MonotonicTime now);
  // Prefers other members for a while. Returns false if that would leave the replicas unused,
  // which would only move a uniform overload to the primary.
  static bool avoid_replica(ShardLinks& shard, const NodeLink& link, MonotonicTime now);

 private:
  ShardLinks& get_shard(ShardId id);
  ShardLinks* find_target(const ShardLinks& owner, Slot slot) const;
  void merge_shard(const ShardRecord& record);
  void merge_assignment(const AssignedRange& range, uint64_t new_version);

  std::array<uint16_t, kSlotCount> owner_indexes_{};
  std::vector<std::unique_ptr<ShardLinks>> shards_;  // The first is null.
  std::vector<uint64_t> route_versions_{0};          // Indexed like `shards_`.
  size_t first_unowned_index_ = 0;
  uint64_t version_ = 0;
  uint64_t merged_record_count_ = 0;
  bool is_complete_ = false;
  ClusterId cluster_id_;
  std::vector<SlotAssignment> assignments_{kSlotCount};
  std::map<ShardId, ShardLinks*> shards_by_id_;
  std::string zone_;
  LinkGetter get_link_;
  uint64_t random_seed_;
};

}  // namespace slotkv
