#pragma once

#include "clients/link_server.h"
#include "node/background_jobs.h"
#include "node/backup_streams.h"
#include "node/commit_step.h"
#include "node/control_schedule.h"
#include "node/keyspace_state_machine.h"
#include "node/replica_shutdown.h"
#include "node/request_runner.h"
#include "node/shard_manager.h"
#include "node/shared_services.h"
#include "storage/expiry/expiry_reclaimer.h"
#include "transaction/outcome_exchange.h"

namespace slotkv {

// One copy of one shard, with the connections of its client port. It shares nothing with other
// replicas but `shared`. Functions without a comment are described in Node.
class ShardReplica final : public ClientReceiver, private NodeControl {
 public:
  ShardReplica(NodeSettings settings, SharedServices& shared, ClockReading now,
               const RandomSeeds& seeds);

  const NodeServices& get_services() const { return services_; }
  ReplicatedLog& get_log() { return log_; }
  ShardManager& get_manager() { return manager_; }
  ReplicaShutdown& get_shutdown() { return shutdown_; }

  void set_time(ClockReading now);
  void set_log_time(ClockReading now);
  void request_control_phases() { services_.needs_control_phases = true; }
  void replace_credentials(const NodeSettings& settings);

  void handle_client_connected(ClientId id, std::string remote_address) override {
    clients_.open_connection(id, std::move(remote_address));
  }
  std::span<char> prepare_client_input(ClientId id) override { return clients_.prepare_input(id); }
  void commit_client_input(ClientId id, size_t byte_count) override {
    clients_.commit_input(id, byte_count);
  }
  void handle_client_input(ClientId id, std::string_view bytes) override {
    links_.receive_input(id, bytes);
  }
  void handle_client_writable(ClientId id) override { links_.resume_sending(id); }
  void handle_client_end_of_input(ClientId id) override { clients_.end_input(id); }
  void handle_client_hangup(ClientId id) override { clients_.record_hangup(id); }
  void handle_client_error(ClientId id) override { clients_.abort_connection(id); }

  // `channel` is not PeerChannel::kGossip, whose messages go to ShardManager::handle_gossip.
  void handle_peer_message(const Endpoint& sender, PeerChannel channel, std::string_view message);
  void handle_peer_progress(const Endpoint& sender, PeerChannel channel);
  void handle_peer_disconnect(const Endpoint& peer, PeerChannel channel);
  void handle_disk_completion(const DiskCompletion& completion);

  void run_batch(bool is_paced);
  CommitStepResult run_commit_step();
  void send_replies();
  void run_background_jobs();
  MonotonicTime get_next_wakeup() const;
  MonotonicTime get_control_wakeup() const { return control_schedule_.get_next_wakeup(); }
  MonotonicTime get_oldest_held_time() const { return pipeline_.get_oldest_held_time(); }

 private:
  std::vector<ClientSummary> list_clients() const override { return clients_.list_clients(); }
  ClientTotals get_client_totals() const override;
  SubscriptionTable& get_subscriptions() override { return clients_.get_subscriptions(); }
  const Session* find_session(ClientId id) override { return clients_.find_session(id); }
  TrackingTable& get_tracking_table() override { return clients_.get_tracking_table(); }
  void kill_client(ClientId id) override { clients_.abort_connection(id); }
  bool unblock_client(ClientId id, UnblockReason reason) override {
    return clients_.unblock_connection(id, reason);
  }
  ProcessUsage read_process_usage() override { return shared_.io.process.read_process_usage(); }
  uint64_t read_heap_bytes() override { return shared_.io.process.read_heap_bytes(); }
  MonotonicTime read_profiling_time() override { return shared_.io.process.read_profiling_time(); }
  Duration read_batch_duration() override {
    return shared_.io.process.read_time() - services_.now.monotonic;
  }

  // The phases of run_batch, in their order.
  void advance_log();
  void serve_reads_between_entries();
  void release_replies();
  void run_requests();
  void run_transfers();
  void grant_import_quota();

  ControlInputs read_control_inputs() const;
  bool are_control_phases_due() const;
  // Whether the node has only routine work, so that its next batches may postpone those phases.
  bool is_settled() const;
  void begin_control_phases();
  void apply_memory_limits();
  void begin_transfer_batch();
  void reclaim_expired_keys();
  void seal_batch();
  void pace_copiers();
  void report_routing_change();

  // Returns a time in the past unless a backup pauses writes.
  // Whether the keyspace has this node's speculative state in the present batch.
  bool is_primary() const { return executor_.get_admission_state().role == ServingRole::kPrimary; }
  bool can_propose() const { return is_primary() && log_.has_proposal_capacity(); }
  bool has_successor() const {
    return executor_.get_admission_state().remote_primary != nullptr && pipeline_.is_empty();
  }

  // Each state machine follows those that it uses.
  SharedServices& shared_;
  NodeSettings settings_;
  NodeStatistics statistics_;
  Keyspace keyspace_;
  ExpiryReclaimer reclaimer_{keyspace_};
  size_t queued_transaction_bytes_ = 0;
  LinkServer links_{settings_, statistics_, shared_.cluster_map, shared_.io.clients};
  ClientTable& clients_ = links_.get_clients();
  CommitPipeline pipeline_{settings_, statistics_, clients_, shared_.io.peers, shared_.cluster_map};
  KeyspaceStateMachine state_machine_{
      settings_.replication,
      settings_.durability,
      keyspace_,
      pipeline_,
      clients_.get_tracking_table(),
      [this] { return derive_hash_seed(settings_.cluster_secret, log_.get_shard_id()); },
      [this] { return shared_.io.process.read_time(); }};
  ReplicatedLog log_;
  TransferManager transfers_;
  OutcomeExchange outcome_exchange_{keyspace_, shared_.cluster_map, pipeline_, shared_.io.peers};
  PubSubSender pubsub_sender_{shared_.cluster_map, shared_.io.peers, statistics_.run_id};
  FeedProducer feeds_{
      state_machine_.get_history(), log_, settings_.clients.max_subscription_bytes,
      KeyHasher(statistics_.run_id).hash_bytes(stretch_secret(settings_.cluster_secret))};
  EventDemand event_demand_{shared_.cluster_map, pubsub_sender_};
  NodeServices services_;
  ShardManager manager_{services_, keyspace_, pipeline_, shared_.io.peers, shared_.io.disk};
  Executor executor_;
  WaitQueue wait_queue_{services_, clients_};
  WorkScheduler scheduler_{*this};
  BackgroundJobs background_jobs_{services_, keyspace_, scheduler_, wait_queue_};
  Notifier notifier_{services_,   keyspace_,     state_machine_.get_history(),
                     executor_,   clients_,      pipeline_,
                     wait_queue_, pubsub_sender_};
  RequestRunner request_runner_{services_, clients_,  scheduler_, wait_queue_,
                                executor_, pipeline_, notifier_};
  ReplicaShutdown shutdown_{log_, shared_.cluster_map, statistics_};
  BackupStreams backup_streams_{services_, keyspace_};
  Term last_primary_term_;
  ControlSchedule control_schedule_;
  bool has_served_between_entries_ = false;  // Since the last batch.
  bool needs_background_jobs_ = false;
  // These are about the present or last batch.
  bool is_paced_ = false;
  bool has_control_phases_ = true;
  bool has_transfer_phases_ = true;
};

}  // namespace slotkv
