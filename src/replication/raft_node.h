#pragma once

#include <optional>
#include <string>
#include <vector>

#include "replication/address_exchange.h"
#include "replication/checkpointer.h"
#include "replication/election.h"
#include "replication/fetch_responder.h"
#include "replication/follower.h"
#include "replication/leader.h"
#include "replication/observed_disk_queue.h"
#include "replication/recovery.h"
#include "replication/snapshot_receiver.h"
#include "replication/stop_witness.h"
#include "wal/stored_state.h"

namespace slotkv {

// Owns the node's identity and the parts of the protocol, and makes the transitions between roles.
// raft_node_messages.cpp routes the incoming messages to those parts.
class RaftNode {
 public:
  RaftNode(const ReplicationConfig& config, NodeAddress address, StateMachine& state_machine,
           PeerSender& peers, DiskQueue& disk, ClockReading now, uint64_t random_seed);

  void finish_loading(const HardState& hard_state, DiskTrust trust);

  void set_time(ClockReading now) {
    clock_.set_reading(now);
    shard_clock_.set_reading(now);
  }
  void handle_message(const Endpoint& sender, ReplicationMessage& message);
  void handle_peer_disconnect(const Endpoint& peer);
  void handle_peer_progress(const Endpoint& peer);
  void handle_snapshot_progress(const Endpoint& peer) {
    snapshot_receiver_.handle_partial_chunk(peer);
  }
  void handle_peer_busy(const Endpoint& peer);
  void handle_disk_completion(const DiskCompletion& completion);
  void run_timers();
  void flush_output();
  void flush_commit_output();
  bool needs_full_flush() const;
  MonotonicTime get_next_wakeup() const;

  Status request_bootstrap(ShardId shard_id, NodeId founder_id, std::vector<Member> members,
                           std::string_view effects);
  Status request_leadership_transfer(NodeId successor_id);
  Status request_forced_recovery(ForcedRecovery request);
  void discard_node(std::string_view removal_record);
  std::optional<std::string_view> find_removal_record() const;
  void store_spare_state(std::string state);
  void set_join_restriction(JoinRestriction restriction) { join_restriction_ = restriction; }
  void set_membership_evidence(MembershipEvidence evidence) { evidence_ = evidence; }
  const MembershipEvidence& get_membership_evidence() const { return evidence_; }
  void set_learner_snapshot_rate(uint64_t bytes_per_second) {
    config_.learner_snapshot_bytes_per_second = bytes_per_second;
  }
  void request_clean_stop() { is_clean_stop_requested_ = true; }
  bool is_stopped() const {
    return std::holds_alternative<StoppedMember>(log_.get_hard_state().lifecycle);
  }
  void query_member_at(NodeId id, const Endpoint& endpoint);

  bool is_configured() const { return is_configured_; }
  bool is_founding_process() const;
  bool is_awaiting_founder() const { return is_awaiting_founder_; }
  bool was_term_requested() const { return requested_term_ == log_.get_term(); }
  bool is_forcing_recovery() const { return recovery_ && recovery_->is_forced(); }
  NodeId get_node_id() const { return is_configured_ ? log_.get_node_id() : initial_node_id_; }
  ServingRole get_serving_role() const;
  std::string describe_unavailability() const;
  const Member* find_primary() const;
  std::vector<SurvivorProposal> list_survivor_proposals() const;

  const ReplicationConfig& get_config() const { return config_; }
  ObserverClock& get_clock() { return clock_; }
  const ObservedDiskQueue& get_disk() const { return disk_; }
  const DiskHealthMonitor& get_disk_health() const { return disk_health_; }
  void set_directory_fault(bool has_fault) { disk_health_.set_directory_fault(has_fault); }
  HealthExchange& get_health() { return health_; }
  LocalLog& get_log() { return log_; }
  ShardClock& get_shard_clock() { return shard_clock_; }
  SecondZoneRule& get_zone_rule() { return zone_rule_; }
  MemberResources& get_resources() { return resources_; }
  // Null unless this node leads.
  RaftLeader* find_leader() { return leader_ ? &*leader_ : nullptr; }
  RaftFollower& get_follower() { return follower_; }
  CheckpointOutput& get_checkpoint_output() { return checkpoint_output_; }
  std::optional<uint64_t> read_free_disk_bytes() { return disk_.read_free_bytes(); }
  const DiskBudget& get_disk_budget() const { return disk_budget_; }
  void record_free_disk_bytes(uint64_t byte_count, uint64_t min_free_bytes);
  Checkpointer& get_checkpointer() { return checkpointer_; }

 private:
  struct BootstrapRequest {
    ShardId shard_id;
    NodeId founder_id;
    std::vector<Member> members;
    std::string effects;
  };
  // An incoming message with its origin.
  struct Delivery {
    const Endpoint& endpoint;
    ReplicationMessage& message;

    const ReplicationHeader& get_header() const { return message.header; }
    ShardPeer get_sender() const {
      return {message.header.sender_id, endpoint, message.header.sender_incarnation};
    }
  };

  void join_shard(ShardId shard_id);
  void adopt_identity(const ReplicationMessage& message);
  void bootstrap_shard(BootstrapRequest request);
  void force_recovery(ForcedRecovery request);
  void start_recovery(RecoveringMember state);
  void claim_epoch();
  void run_recovery();
  void adopt_address_changes();
  void record_clean_stop();
  // Ends every role in the present term.
  void leave_term(std::string_view reason);
  void run_leader();
  void discard_outdated_entries();
  void step_down(std::string_view reason);
  NodeId select_survivor(const Membership& membership) const;
  bool is_discarded() const { return find_removal_record().has_value(); }
  // Whether the node neither sends nor answers messages.
  bool is_inactive() const {
    return is_discarded() || is_stopped() || is_awaiting_founder_ ||
           (is_probing() && address_exchange_.is_refused());
  }
  bool is_probing() const { return recovery_ && !recovery_->get_floor(); }

  bool is_addressed_to_this_node(const ReplicationMessage& message) const;
  bool can_raise_term(const ReplicationMessage& message) const;
  bool is_address_durable(NodeId id) const;
  bool can_confirm_stop(const ShardPeer& sender, const CleanStop& stop) const;
  void record_committed_membership(LogPosition position);
  void merge_addresses(const std::vector<MemberAddress>& moved_members);
  Replicator* find_replicator(const Delivery& delivery);
  void handle_body(const Delivery& delivery, const AppendRequest& request);
  void handle_body(const Delivery& delivery, const AppendReply& reply);
  void handle_body(const Delivery& delivery, const ReadIndexRequest& request);
  void handle_body(const Delivery& delivery, const ReadIndexReply& reply);
  void handle_body(const Delivery& delivery, const VoteRequest& request);
  void handle_body(const Delivery& delivery, const VoteReply& reply);
  void handle_body(const Delivery& delivery, const ProbeRequest& request);
  void handle_body(const Delivery& delivery, const ProbeReply& reply);
  void handle_body(const Delivery& delivery, const FetchRequest& request);
  void handle_body(const Delivery& delivery, const FetchReply& reply);
  void handle_body(const Delivery& delivery, const SnapshotChunk& chunk);
  void handle_body(const Delivery& delivery, const SnapshotReply& reply);
  void handle_body(const Delivery& delivery, const AddressNotice& notice);
  void handle_body(const Delivery& delivery, const HealthReport& report);

  // The components below receive references to those of these that they use.
  ReplicationConfig config_;
  Random random_;
  ObserverClock clock_;
  MemberResources resources_;
  SecondZoneRule zone_rule_;
  DiskHealthMonitor disk_health_;
  ObservedDiskQueue disk_;
  LocalLog log_;
  ShardMessenger messenger_;
  ShardClock shard_clock_;
  HealthExchange health_;

  NodeAddress address_;
  NodeId initial_node_id_;  // Drawn by this process, so no state was ever stored under it.
  // False while the identity in the hard state is absent, or only claimed by a peer.
  bool is_configured_ = false;
  // The node has stored its shard's first entries, and no member has contacted it.
  bool is_awaiting_founder_ = false;
  bool is_spare_ = false;
  // Since flush_output, a message has arrived that flush_commit_output does not complete.
  bool has_unflushed_message_ = false;
  MonotonicTime next_adoption_time_ = MonotonicTime::min();
  JoinRestriction join_restriction_;
  MembershipEvidence evidence_;
  std::optional<BootstrapRequest> bootstrap_request_;
  std::optional<ForcedRecovery> force_request_;
  bool was_forced_ = false;
  bool is_recovery_optional_ = false;  // Only a force request has started `recovery_`.
  Term requested_term_;                // In which an operator has asked this node to lead.
  bool is_clean_stop_requested_ = false;
  MonotonicTime probe_expiry_time_ = MonotonicTime::min();  // Until then, a member is recovering.
  QuorumRound last_round_;  // Of the terms in which this node has led before.
  // The last term that this node has left with proposals that may have run at an outdated time.
  std::optional<Term> outdated_term_;

  CheckpointOutput checkpoint_output_;
  DiskBudget disk_budget_;
  Checkpointer checkpointer_;
  SnapshotReceiver snapshot_receiver_;
  FetchResponder fetch_responder_;
  RaftElection election_;
  RaftFollower follower_;
  StopWitness stop_witness_;
  std::optional<RaftLeader> leader_;
  std::optional<LogRecovery> recovery_;
  AddressExchange address_exchange_{config_, clock_, log_, messenger_, follower_, recovery_};
};

}  // namespace slotkv
