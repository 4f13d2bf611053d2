#pragma once

#include <map>
#include <set>
#include <string>

#include "config/node_settings.h"
#include "metrics/health_problem.h"
#include "metrics/node_statistics.h"
#include "node/copy_throttle.h"
#include "node/host_prober.h"
#include "replication/replicated_log.h"
#include "storage/keyspace.h"
#include "topology/cluster_map.h"
#include "topology/gossip_messages.h"

namespace slotkv {

inline constexpr std::string_view kReplacedNodeDescription =
    "this node was replaced and is not in its shard's membership; once the shard serves without "
    "it, empty its data directory to reuse it";

// On a primary, replaces a voter that has been down for the repair delay with a spare. If the
// voter's whole zone is down, it uses another zone until that has a spare again. It only
// starts and cancels ordinary replacements, which need a quorum, so it cannot lose a write. Its
// progress is in the membership and in the spare's claim, from which any primary continues.
class ShardRepairer {
 public:
  ShardRepairer(const RepairSettings& settings, NodeStatistics& statistics, Keyspace& keyspace,
                ReplicatedLog& log, ClusterMap& map, PeerSender& peers)
      : settings_(settings),
        statistics_(statistics),
        keyspace_(keyspace),
        log_(log),
        map_(map),
        peers_(peers) {}

  void handle_message(const Endpoint& sender, const GossipMessage::Body& body);
  // Runs between the log's timers and its flush_output. The heartbeats' wake-ups suffice for it.
  void run_timers(bool is_confirmed_primary);
  // Reports a repair that is due and cannot start.
  void collect_problems(std::vector<HealthProblem>& problems) const;
  // Whether the shard has continued without this node.
  bool is_replaced() const { return is_replaced_; }

 private:
  struct PendingClaim {
    SpareId spare_id;
    MonotonicTime deadline;
  };

  bool is_older_than_membership(const ShardRecord& shard) const;
  void check_own_membership(const ShardRecord& shard);
  void update_down_times(const ShardRecord& shard);
  // Zero unless this primary has itself missed `id` for a while.
  Duration get_down_duration(NodeId id) const;
  Duration get_learner_timeout() const;
  void record_outcome(bool is_confirmed_primary);
  std::optional<Duration> sample_commit_duration(bool is_copying);
  void pace_copy(const ShardRecord& shard);
  void remove_used_spares(const ShardRecord& shard);
  // These fail with the reason for which a due repair cannot proceed.
  Status advance_repair(const ShardRecord& shard);
  Status replace_voter(const ShardRecord& shard, const NodeRecord& voter);
  Status restore_second_zone(const ShardRecord& shard, const ZoneWait& wait);
  Result<std::vector<const SpareRecord*>> list_spares(const ShardRecord& shard, NodeId old_id,
                                                      ZoneRule zone_rule) const;
  // Returns the spare with which the replacement has started, or null while it is being claimed.
  Result<const NodeRecord*> start_replacement(const ShardRecord& shard, NodeId old_id,
                                              std::span<const SpareRecord* const> spares);
  void update_zone_rule();
  void end_zone_waiver(const ShardRecord& shard);
  void leave_shared_zone(const ShardRecord& shard);
  Status claim_spare(const ShardRecord& shard, std::span<const SpareRecord* const> spares);
  void supervise_replacement(const ShardRecord& shard, const MemberReplacement& replacement,
                             bool may_cancel);
  void send_claim(const ShardRecord& shard, const SpareRecord& spare);

  const RepairSettings& settings_;
  NodeStatistics& statistics_;
  Keyspace& keyspace_;
  ReplicatedLog& log_;
  ClusterMap& map_;
  PeerSender& peers_;

  MonotonicTime next_run_time_ = MonotonicTime::min();
  // Kept by replicas too, so that a failover does not restart the delay.
  std::map<NodeId, MonotonicTime> down_times_;
  std::optional<MemberReplacement> observed_repair_;
  PendingClaim pending_claim_;
  SpareId granting_spare_id_;  // Of a reply since the last run.
  std::set<SpareId> silent_spare_ids_;
  size_t retry_count_ = 0;
  HostProber prober_{map_, peers_};
  CopyThrottle throttle_;
  uint64_t sampled_commit_count_ = 0;
  Duration sampled_commit_time_{};
  std::string problem_;
  bool is_replaced_ = false;
};

}  // namespace slotkv
