#pragma once

#include <string_view>
#include <vector>

#include "metrics/node_statistics.h"
#include "node/membership_check.h"
#include "node/placement_advisor.h"
#include "replication/replicated_log.h"
#include "storage/keyspace.h"
#include "topology/cluster_map.h"

namespace slotkv {

inline constexpr std::string_view kMapRecordName = "topology/map";

// Connects a shard's log with the cluster map, in both directions: the primary publishes the
// shard's members in the map, and stores the map in the log. Replicas and restarted nodes get their
// first map, and so their gossip peers, from there.
class TopologyPublisher {
 public:
  TopologyPublisher(const PlacementAdvisor& advisor, NodeStatistics& statistics,
                    const NodeProfile& profile, Keyspace& keyspace, ReplicatedLog& log,
                    ClusterMap& cluster_map, MembershipCheck& membership_check)
      : advisor_(advisor),
        statistics_(statistics),
        profile_(profile),
        keyspace_(keyspace),
        log_(log),
        cluster_map_(cluster_map),
        membership_check_(membership_check) {}

  // See NodeControl.
  Status bootstrap_shard(const ClusterMap& map, const SlotSet& reserved_slots);
  void retire_shard();
  void set_retiring(bool is_retiring);

  void handle_record_change(std::string_view name);
  // Discards this node durably once the map shows that its shard was replaced or recovered without
  // it, and restores that part of the map after a restart. Runs before the log's timers.
  void discard_if_removed();
  // Runs while the open batch is empty. On a primary it may add to that batch.
  // Unless `is_log_current`, a recovery plan may still revoke the retirement of the shard.
  void publish_changes(MonotonicTime now, bool is_log_current);

 private:
  // The map that this node last wrote to the log.
  struct StoredMap {
    uint64_t version = 0;
    uint64_t membership_version = 0;
    size_t shard_count = 0;
    size_t tombstone_count = 0;
    int64_t byte_count = 0;
    MonotonicTime time = MonotonicTime::min();
    std::set<ShardId> planned_ids;
    LogPosition membership_position;  // Of this shard's committed membership.
  };

  bool has_shard_retired() const;
  NodeRecord make_node_record(const MemberProgress& progress) const;
  void report_withdrawals(const ShardRecord& record);
  bool should_delay_record(const ShardRecord& record, MonotonicTime now);
  void publish_members(MonotonicTime now);
  void publish_retirement();
  bool has_unstored_shard() const;
  bool has_unstored_member() const;
  void store_map(MonotonicTime now);

  const PlacementAdvisor& advisor_;
  NodeStatistics& statistics_;
  const NodeProfile& profile_;
  Keyspace& keyspace_;
  ReplicatedLog& log_;
  ClusterMap& cluster_map_;
  MembershipCheck& membership_check_;

  uint64_t checked_map_version_ = UINT64_MAX;  // No map has this version.
  ShardRecord published_record_;
  MonotonicTime next_publish_time_;
  MonotonicTime first_record_deadline_ = MonotonicTime::max();
  StoredMap stored_map_;
};

}  // namespace slotkv
