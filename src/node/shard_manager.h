#pragma once

#include "commands/server_context.h"
#include "node/catalog_replicator.h"
#include "node/commit_pipeline.h"
#include "node/directory_prober.h"
#include "node/health_monitor.h"
#include "node/hot_slot_spreader.h"
#include "node/member_locator.h"
#include "node/member_prober.h"
#include "node/membership_check.h"
#include "node/move_arbiter.h"
#include "node/placement_advisor.h"
#include "node/shard_registrar.h"
#include "node/shard_repairer.h"
#include "node/spare_node.h"
#include "node/suspension_arbiter.h"
#include "node/topology_publisher.h"
#include "transaction/broken_transactions.h"

namespace slotkv {

// The control plane of one replica: it reconciles the shard's log with the cluster map, repairs the
// membership, and sets NodeServices::serving_state. It knows nothing of connections or requests.
//
// A batch calls the four phases in the order of their declarations.
class ShardManager final : public ShardControl {
 public:
  ShardManager(NodeServices& node, Keyspace& keyspace, CommitPipeline& pipeline, PeerSender& peers,
               DiskQueue& disk);

  // Takes each gossip message after Gossip has merged it into the cluster map.
  void handle_gossip(const Endpoint& sender, const GossipMessage::Body& body);
  void handle_record_change(std::string_view name) {
    topology_.handle_record_change(name);
    catalog_.handle_record_change(name);
  }

  // Precedes the log's timers, so that a discarded node never campaigns.
  void run_before_log_timers();
  // Follows the log's timers. The serving state then stays the same until the next batch.
  void update_serving_state();
  // Needs an empty open batch, to which a primary may add.
  void run_before_requests();
  Result<bool> request_log_space(uint64_t byte_count);  // See TransferEnvironment.
  void run_after_requests(bool can_propose);
  // These two follow the last two phases, and also run in a batch that postpones its phases.
  void sample_disk_space();
  void advance_catalog(bool can_propose);
  // Whether the phases have only periodic work, until their ControlInputs change.
  bool is_settled() const;
  MonotonicTime get_next_wakeup() const;

  // Returns the owners of the slots whose status has changed since the last call.
  std::vector<SlotAssignmentUpdate> take_assignment_updates();
  // Returns whether waiting requests may be routed differently than at the last call.
  bool take_routing_change() { return std::exchange(has_routing_change_, false); }
  // Unlike ServingState::kPrimary, this holds for a retired shard, which still answers its peers.
  bool is_confirmed_primary() const;
  const std::string& get_outdated_member_address() const {
    return registrar_.get_outdated_member_address();
  }

  std::vector<HealthProblem> list_health_problems() const override;
  Status bootstrap_shard(const ClusterMap& map, const SlotSet& reserved_slots) override {
    return topology_.bootstrap_shard(map, reserved_slots);
  }
  void retire_shard() override { topology_.retire_shard(); }
  void set_retiring(bool is_retiring) override { topology_.set_retiring(is_retiring); }
  void clear_broken_transactions() override { delete_broken_transactions(keyspace_); }
  Status become_spare(std::string_view encoded_map) override {
    return spare_.join_cluster(encoded_map);
  }
  void set_shard_fence(ShardId shard_id, bool is_fenced) override {
    membership_check_.set_shard_fence(shard_id, is_fenced);
  }
  Result<std::string> register_substitutes(ShardId shard_id,
                                           std::string_view encoded_map) override {
    return membership_check_.register_substitutes(shard_id, encoded_map);
  }
  bool is_new_substitute() const override { return membership_check_.is_new_substitute(); }
  Status force_recovery(std::vector<NodeId> running_ids, bool is_fenced) override;
  std::string describe_unavailability() const override;
  bool is_balance_postponed() const override { return advisor_.is_balance_postponed(); }
  MoveAdvice get_move_advice() const override;

 private:
  ServingState read_serving_state() const;
  void update_recovery_state();

  NodeServices& node_;
  Keyspace& keyspace_;
  CommitPipeline& pipeline_;
  PeerSender& peers_;
  ReplicatedLog& log_ = node_.log;
  ClusterMap& map_ = node_.cluster_map;
  bool has_routing_change_ = false;
  uint64_t last_write_credit_ = 0;
  // The map version and the number of absent slots from which the in-doubt slots derive.
  std::pair<uint64_t, size_t> in_doubt_inputs_;

  // Each state machine follows those that it uses.
  MembershipCheck membership_check_{keyspace_, log_, map_, peers_, node_.statistics.run_id};
  HealthMonitor health_{log_, node_.transfers};
  PlacementAdvisor advisor_{node_.settings.health, node_.settings.primary_zone, log_, map_};
  TopologyPublisher topology_{advisor_, node_.statistics, node_.settings.profile, keyspace_, log_,
                              map_,     membership_check_};
  ShardRegistrar registrar_{keyspace_, log_, map_, node_.transfers, peers_, pipeline_};
  SpareNode spare_{node_.settings, log_, map_, peers_, node_.statistics.run_id};
  ShardRepairer repairer_{node_.settings.repair, node_.statistics, keyspace_, log_, map_, peers_};
  SuspensionArbiter arbiter_{node_.settings.repair, log_, map_, peers_,
                             IncarnationId{node_.statistics.run_id | 1}};
  ClusterSettings cluster_settings_{node_.settings};
  CatalogReplicator catalog_{node_, keyspace_, peers_, cluster_settings_};
  MemberLocator locator_{node_.settings, log_, map_, peers_};
  HotSlotSpreader spreader_{node_, keyspace_, peers_};
  MoveArbiter move_arbiter_{node_, peers_};
  MemberProber member_prober_{node_, peers_};
  DirectoryProber directory_prober_;
};

}  // namespace slotkv
