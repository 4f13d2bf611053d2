#include "node/node.h"

#include <algorithm>

#include "clients/link_server.h"
#include "commands/backup_copier.h"
#include "node/background_jobs.h"
#include "node/handoff_survey.h"
#include "node/handoff_verifier.h"
#include "node/health_monitor.h"
#include "node/keyspace_state_machine.h"
#include "node/member_locator.h"
#include "node/membership_check.h"
#include "node/placement_advisor.h"
#include "node/request_runner.h"
#include "node/shard_registrar.h"
#include "node/shard_repairer.h"
#include "node/spare_node.h"
#include "node/topology_publisher.h"
#include "scripting/interpreter_factory.h"
#include "storage/expiry/expiry_reclaimer.h"
#include "topology/gossip.h"
#include "topology/handoff_survey_reason.h"
#include "util/log.h"

namespace slotkv {
namespace {

constexpr Duration kShutdownTimeout = 2s;
constexpr std::string_view kDeletedDirectoryProblem =
    "the data directory has been deleted; restart the node, which then copies its shard's data";

}  // namespace

// The node's state machines, each after those that it uses.
struct Node::Components final : NodeControl {
  Components(NodeSettings initial_settings, const NodeIo& io, ClockReading now,
             uint64_t random_seed)
      : settings(std::move(initial_settings)),
        process(io.process),
        peers(io.peers),
        random(random_seed),
        statistics{.start_time = now.monotonic, .run_id = random()},
        keyspace(random(), io.prefault_handler),
        links(settings, statistics, cluster_map, io.clients),
        pipeline(settings, statistics, clients, io.peers, cluster_map),
        log(settings.replication, settings.address, state_machine, io.peers, io.disk, now,
            random()),
        gossip(cluster_map, io.peers, random()),
        membership_check(keyspace, log, cluster_map, io.peers, statistics.run_id),
        transfers(settings.transfer, keyspace, cluster_map, pipeline, io.peers, random()),
        pubsub(cluster_map, io.peers, clients.get_subscriptions().get_filter(), statistics.pubsub,
               statistics.run_id),
        services{settings, statistics, keyspace, log,   cluster_map, transfers,
                 scripts,  pubsub,     io.peers, *this, now} {
    keyspace.set_max_memory_bytes(settings.memory.max_memory_bytes);
    clients.get_import_flow().set_max_socket_count(io.clients.get_max_connection_count());
    services.process = io.process_control;
  }

  std::vector<ClientSummary> list_clients() const override { return clients.list_clients(); }
  ClientTotals get_client_totals() const override {
    ClientTotals totals = clients.get_totals();
    totals.waiting_client_count = wait_queue.count_connections();
    totals.buffer_bytes += queued_transaction_bytes;
    return totals;
  }
  SubscriptionTable& get_subscriptions() override { return clients.get_subscriptions(); }
  void kill_client(ClientId id) override { clients.abort_connection(id); }
  bool unblock_client(ClientId id, UnblockReason reason) override {
    return clients.unblock_connection(id, reason);
  }
  std::vector<HealthProblem> list_health_problems() const override {
    std::vector<HealthProblem> problems = health.list_problems();
    repairer.collect_problems(problems);
    if (services.process != nullptr && services.process->is_data_directory_deleted()) {
      problems.push_back({HealthProblemKind::kLogWrites, std::string(kDeletedDirectoryProblem)});
    }
    return problems;
  }
  ProcessUsage read_process_usage() override { return process.read_process_usage(); }
  Duration read_batch_duration() override { return process.read_time() - services.now.monotonic; }
  Status bootstrap_shard(const ClusterMap& map, const SlotSet& reserved_slots) override {
    return topology.bootstrap_shard(map, reserved_slots);
  }
  void retire_shard() override { topology.retire_shard(); }
  Status become_spare(std::string_view encoded_map) override {
    return spare.join_cluster(encoded_map);
  }
  void set_shard_fence(ShardId shard_id, bool is_fenced) override {
    membership_check.set_shard_fence(shard_id, is_fenced);
  }
  Result<std::string> register_substitutes(ShardId shard_id,
                                           std::string_view encoded_map) override {
    return membership_check.register_substitutes(shard_id, encoded_map);
  }
  Status force_recovery(std::vector<NodeId> running_ids, bool is_fenced) override {
    if (repairer.is_replaced() || log.find_removal_record()) {
      return make_error("ERR {}", describe_unavailability());
    }
    if (membership_check.is_pending() && log.find_primary() != nullptr) {
      membership_check.confirm_membership();
      return {};
    }
    ForcedRecovery request{.running_ids = std::move(running_ids), .is_fenced = is_fenced};
    if (const ShardRecord* shard = cluster_map.find_shard(log.get_shard_id())) {
      request.published_term = Term{shard->term};
      for (const NodeRecord& node : shard->nodes) {
        request.published_members.push_back({node.id, node.address, node.is_voter});
      }
    }
    return log.force_recovery(std::move(request));
  }
  Status skip_handoff_survey() override {
    if (!is_confirmed_primary()) {
      return make_error("ERR this node is not serving as the primary of its shard");
    }
    handoff_survey.allow_requests();
    return {};
  }
  std::string describe_unavailability() const override {
    if (spare.is_spare()) {
      return "this node is a spare";
    }
    if (repairer.is_replaced()) {
      return std::string(kReplacedNodeDescription);
    }
    if (std::string reason = log.describe_unavailability(); !reason.empty()) {
      return reason;
    }
    if (membership_check.is_pending()) {
      return membership_check.describe_missing_answers();
    }
    if (std::string reason = health.describe_write_stall(services.now.monotonic); !reason.empty()) {
      return reason;
    }
    if (services.awaits_handoff_survey) {
      return std::string(kHandoffSurveyReason);
    }
    return handoff_survey.get_unsettled_slots().is_empty() ? ""
                                                           : std::string(kUnsettledSlotsReason);
  }

  // Returns the owners of the slots whose status has changed since the last call.
  std::vector<SlotAssignmentUpdate> take_assignment_updates() {
    std::vector<SlotAssignmentUpdate> updates;
    if (!membership_check.is_confirmed()) [[unlikely]] {
      return updates;
    }
    for (const Slot slot : keyspace.take_changed_slots()) {
      handoff_verifier.handle_slot_change(slot);
      wait_queue.handle_slot_change();
      if (const SlotStatus& status = keyspace.get_slot_status(slot); status.owner) {
        updates.push_back({slot, {status.epoch, status.owner}});
      }
    }
    return updates;
  }
  void run_membership_check() {
    membership_check.run_timers(services.now.monotonic);
    const bool is_pending = membership_check.is_pending();
    log.set_membership_evidence({.is_confirmed = membership_check.is_confirmed(),
                                 .is_former_address_fenced = settings.rejoin_seed.has_value()});
    if (std::exchange(services.is_membership_check_pending, is_pending) != is_pending) {
      wait_queue.handle_slot_change();
    }
  }
  void verify_handoffs() {
    handoff_verifier.run_timers(services.now.monotonic, is_confirmed_primary(),
                                handoff_survey.has_all_answers());
    SlotSet disputed_slots = handoff_verifier.get_disputed_slots();
    handoff_survey.run_timers(services.now.monotonic, is_confirmed_primary(),
                              !disputed_slots.is_empty());
    disputed_slots.insert_set(handoff_survey.get_unsettled_slots());
    if (disputed_slots != services.disputed_slots) [[unlikely]] {
      services.disputed_slots = std::move(disputed_slots);
      wait_queue.handle_slot_change();
    }
    if (const bool blocks_requests = handoff_survey.blocks_requests();
        std::exchange(services.awaits_handoff_survey, blocks_requests) != blocks_requests) {
      wait_queue.handle_slot_change();
    }
  }
  bool is_confirmed_primary() const {
    return log.get_serving_role() == ServingRole::kPrimary && !services.is_membership_check_pending;
  }
  // Returns a time in the past unless a backup pauses writes.
  MonotonicTime get_backup_pause_end() const {
    const std::shared_ptr<BackupCopier> backup = services.backup.lock();
    return backup ? backup->get_pause_end_time() : MonotonicTime::min();
  }
  void advance_backup() {
    if (const std::shared_ptr<BackupCopier> backup = services.backup.lock();
        backup && log.get_serving_role() == ServingRole::kPrimary) {
      backup->advance_copy(keyspace, log.get_state_time());
    }
    log.set_proposals_paused(services.now.monotonic < get_backup_pause_end());
  }
  void pace_copiers() {
    if (keyspace.has_open_copiers()) [[unlikely]] {
      const Duration duration = read_batch_duration();
      keyspace.pace_copiers(
          {services.now.monotonic + duration, duration, pipeline.get_oldest_held_time()});
    }
    keyspace.set_replica_backlogged(log.has_backlogged_member());
    log.set_copier_backlogged(keyspace.is_copier_backlogged());
  }
  bool is_primary() const { return executor.get_admission_state().role == ServingRole::kPrimary; }
  bool can_propose() const { return is_primary() && log.has_proposal_capacity(); }

  NodeSettings settings;
  ProcessMonitor& process;
  PeerSender& peers;
  Random random;
  NodeStatistics statistics;
  Keyspace keyspace;
  ExpiryReclaimer reclaimer{keyspace};
  ClusterMap cluster_map;
  size_t queued_transaction_bytes = 0;
  LinkServer links;
  ClientTable& clients = links.get_clients();
  CommitPipeline pipeline;
  KeyspaceStateMachine state_machine{
      settings.replication, settings.durability, keyspace, pipeline,
      [this] { return derive_hash_seed(settings.cluster_secret, log.get_shard_id()); }};
  ReplicatedLog log;
  Gossip gossip;
  MembershipCheck membership_check;
  TransferManager transfers;
  HealthMonitor health{log, transfers};
  PlacementAdvisor advisor{settings.health, log, cluster_map};
  TopologyPublisher topology{advisor, statistics,  settings.profile, keyspace,
                             log,     cluster_map, membership_check};
  HandoffVerifier handoff_verifier{keyspace, log, cluster_map, transfers, pipeline};
  HandoffSurvey handoff_survey{keyspace, log, cluster_map, transfers, peers, pipeline};
  ShardRegistrar registrar{keyspace, log, cluster_map, peers};
  SpareNode spare{settings, log, cluster_map, peers, statistics.run_id};
  ShardRepairer repairer{settings.repair, statistics, keyspace, log, cluster_map, peers};
  MemberLocator locator{settings, log, cluster_map, peers};
  ScriptEngine scripts{create_lua_interpreter};
  PubSubRouter pubsub;
  NodeServices services;
  Executor executor{services, keyspace, queued_transaction_bytes, random()};
  WaitQueue wait_queue{services, clients};
  WorkScheduler scheduler{*this};
  BackgroundJobs background_jobs{services, keyspace, scheduler, wait_queue};
  Notifier notifier{services, keyspace, clients, pipeline, wait_queue};
  RequestRunner request_runner{services, clients,  scheduler, wait_queue,
                               executor, pipeline, notifier};
};

Node::Node(NodeSettings settings, const NodeIo& io, ClockReading now, uint64_t random_seed)
    : components_(std::make_unique<Components>(std::move(settings), io, now, random_seed)) {}

Node::~Node() = default;

StoredStateLoader& Node::get_loader() { return components_->log; }

Status Node::verify_stored_identity() const { return components_->log.verify_stored_identity(); }

const NodeServices& Node::get_services() const { return components_->services; }

void Node::set_time(ClockReading now) {
  components_->services.now = now;
  components_->log.set_time(now);
  components_->log.set_memory_limits(components_->settings.memory);
  components_->keyspace.set_max_memory_bytes(components_->settings.memory.max_memory_bytes);
  components_->clients.set_time(now.monotonic);
}

void Node::set_timeout_extension(Duration extension) {
  components_->log.set_timeout_extension(extension);
}

void Node::set_loop_delays(const LoopDelays& delays) { components_->log.set_loop_delays(delays); }

void Node::handle_client_connected(ClientId id, std::string remote_address) {
  components_->clients.open_connection(id, std::move(remote_address));
}

std::span<char> Node::prepare_client_input(ClientId id) {
  return components_->clients.prepare_input(id);
}

void Node::commit_client_input(ClientId id, size_t byte_count) {
  components_->clients.commit_input(id, byte_count);
}

void Node::handle_client_input(ClientId id, std::string_view bytes) {
  components_->links.receive_input(id, bytes);
}

void Node::handle_client_writable(ClientId id) { components_->links.resume_sending(id); }

void Node::handle_client_end_of_input(ClientId id) { components_->clients.end_input(id); }

void Node::handle_client_hangup(ClientId id) { components_->clients.record_hangup(id); }

void Node::handle_client_error(ClientId id) { components_->clients.abort_connection(id); }

void Node::set_segment_relay(SegmentRelay& relay) { components_->links.set_relay(relay); }

void Node::handle_relayed_segment(ClientId relay_connection_id, const Segment& segment) {
  components_->links.receive_segment(relay_connection_id, segment);
}

void Node::handle_peer_message(const Endpoint& sender, PeerChannel channel,
                               std::string_view message) {
  switch (channel) {
    case PeerChannel::kReplication:
    case PeerChannel::kSnapshot:
      return components_->log.handle_message(sender, message);
    case PeerChannel::kGossip:
      if (const std::optional<GossipMessage> decoded = components_->gossip.handle_message(
              sender, message, components_->services.now.monotonic)) {
        components_->membership_check.handle_message(sender, decoded->body);
        components_->handoff_verifier.handle_message(sender, decoded->body);
        components_->handoff_survey.handle_message(sender, decoded->body);
        components_->registrar.handle_message(decoded->body);
        components_->repairer.handle_message(sender, decoded->body);
        components_->spare.handle_message(sender, decoded->body, components_->services.now.wall);
        components_->locator.handle_message(sender, decoded->body);
      }
      return;
    case PeerChannel::kTransfer:
      return components_->transfers.handle_message(sender, message);
    case PeerChannel::kPubSub:
      return components_->notifier.handle_peer_message(sender, message);
  }
}

void Node::handle_peer_progress(const Endpoint& sender, PeerChannel channel) {
  if (channel == PeerChannel::kReplication) {
    components_->log.handle_peer_progress(sender);
  } else if (channel == PeerChannel::kSnapshot) {
    components_->log.handle_snapshot_progress(sender);
  } else if (channel == PeerChannel::kTransfer) {
    components_->transfers.handle_partial_message(sender);
  }
}

void Node::handle_peer_busy(const Endpoint& sender) { components_->log.handle_peer_busy(sender); }

void Node::handle_peer_disconnect(const Endpoint& peer, PeerChannel channel) {
  if (channel == PeerChannel::kPubSub) {
    components_->notifier.handle_peer_disconnect(peer);
  }
  if (channel != PeerChannel::kReplication) {
    return;
  }
  components_->log.handle_peer_disconnect(peer);
  if (shutdown_deadline_) {
    stopped_peers_.insert(peer);
  }
}

void Node::handle_disk_completion(const DiskCompletion& completion) {
  components_->statistics.disk_error_count += completion.status ? 0 : 1;
  components_->log.handle_disk_completion(completion);
}

void Node::run_batch() {
  Components& components = *components_;
  const MonotonicTime now = components.services.now.monotonic;

  ++components.statistics.batch_count;
  components.statistics.sample_call_count(now);
  components.health.sample_commit_index(now);
  components.topology.discard_if_removed();
  components.spare.run_timers();
  prepare_exit_if_finished();
  components.log.run_timers();
  adopt_state_changes();
  deliver_notifications();
  begin_batch();
  components.pipeline.resolve_batches(components.log, components.executor.get_admission_state(),
                                      now);
  if (components.advisor.is_update_due()) {
    components.advisor.update_advice(components.transfers.count_transfers() > 0 ||
                                     !components.services.backup.expired());
  }
  components.topology.publish_changes(now, components.handoff_survey.is_complete());
  components.repairer.run_timers(components.is_confirmed_primary());
  components.locator.run_timers();
  components.verify_handoffs();
  components.health.sample_write_capacity(now);
  components.wait_queue.wake_connections();

  components.request_runner.run_requests();
  if (components.clients.get_subscriptions().has_clients()) {
    // The wall clock cannot tell which entries follow a subscription.
    components.state_machine.enable_notifications_from(UnixTime::min());
  }
  components.notifier.flush_if_due();
  if (components.can_propose()) {
    components.notifier.store_event_classes();
  }
  components.transfers.finish_client_batch();
  reclaim_expired_keys();
  seal_batch();
  components.pace_copiers();

  components.registrar.run_timers(now,
                                  components.can_propose() && components.is_confirmed_primary());
  components.transfers.run_jobs();
  seal_batch();

  transfer_leadership_if_stopping();
  components.log.flush_output();
  components.gossip.flush_output(components.log.get_node_id(), now);
}

void Node::send_replies() {
  Components& components = *components_;
  if (ImportFlowController& import_flow = components.clients.get_import_flow();
      import_flow.needs_quota()) {
    import_flow.grant_quota(
        {.uncommitted_bytes = components.pipeline.get_unresolved_entry_bytes(),
         .has_lagging_member = components.log.has_lagging_member(),
         .paced_iteration_bytes = components.transfers.get_iteration_bytes(),
         .max_iteration_bytes = components.settings.transfer.max_bytes_per_iteration});
  }
  for (const ClientId source_id : components.links.flush_connections(
           {components.log.get_shard_id(), components.executor.get_read_position(),
            components.services.now.monotonic, &components.transfers})) {
    components.transfers.handle_client_closed(source_id);
  }
  components.background_jobs.run_jobs(components.can_propose());
}

// Passes on what the log has applied, rolled back or loaded since the last batch.
void Node::adopt_state_changes() {
  Components& components = *components_;
  for (const std::string& name : components.keyspace.take_changed_records()) {
    components.topology.handle_record_change(name);
    components.transfers.handle_record_change(name);
    components.notifier.handle_record_change(name);
  }
  components.run_membership_check();
  // In other roles the state may be part of an uncommitted snapshot.
  const ServingRole role = components.log.get_serving_role();
  const bool is_serving = role == ServingRole::kPrimary || role == ServingRole::kReplica;
  // A new process does not announce what was committed before it accepted subscribers.
  components.state_machine.enable_notifications_from(is_serving ? UnixTime::min()
                                                                : components.services.now.wall);
  if (is_serving) {
    for (const SlotAssignmentUpdate& update : components.take_assignment_updates()) {
      components.cluster_map.merge_assignment({update.slot, update.slot}, update.assignment);
    }
  }
}

void Node::begin_batch() {
  Components& components = *components_;
  const ReplicatedLog& log = components.log;
  const bool is_primary = components.is_confirmed_primary();
  components.advance_backup();
  if (is_primary && std::exchange(last_primary_term_, log.get_term()) != log.get_term()) {
    ++components.statistics.won_election_count;
  }
  components.clients.get_import_flow().release_former_sources(components.transfers);
  const bool can_run_transfers =
      is_primary && log.has_proposal_capacity() && !log.has_single_voter() &&
      components.keyspace.get_undo_bytes() < components.settings.replication.max_uncommitted_bytes;
  components.transfers.begin_batch(
      {.now = log.get_running_time(),
       .shard_time = log.get_shard_time(),
       .shard_id = log.get_shard_id(),
       .node_id = log.get_node_id(),
       .primary_term = is_primary ? log.get_term().value : 0,
       .has_proposal_capacity = can_run_transfers,
       .has_lagging_member = log.has_lagging_member(),
       .may_have_lost_handoffs = !components.handoff_survey.is_complete(),
       .memory_limits = log.get_shard_memory_limits(),
       .source_buffer_bytes = components.clients.get_import_flow().get_buffer_bytes(),
       .client_request_count = components.request_runner.count_client_requests(),
       .format_version = log.get_format_version(),
       .host = host_sharing_,
       .next_log_index = log.get_last_position().index.value + 1,
       .commit_index = log.get_commit_index().value,
       .outdated_member_address = components.registrar.get_outdated_member_address()});
  components.clients.get_import_flow().set_max_buffer_bytes(
      components.transfers.get_max_source_buffer_bytes());
  components.executor.begin_batch();
}

// Precedes the release of replies, so that a connection's next message cannot overtake these.
void Node::deliver_notifications() {
  KeyspaceStateMachine& state_machine = components_->state_machine;
  Notifier& notifier = components_->notifier;
  if (state_machine.take_skip_flag()) [[unlikely]] {
    notifier.restart_feeds();
  }
  if (state_machine.take_snapshot_flag()) [[unlikely]] {
    notifier.close_subscribers();
  }
  if (std::vector<LogEntry>& entries = state_machine.get_notifying_entries(); !entries.empty())
      [[unlikely]] {
    for (const LogEntry& entry : entries) {
      notifier.deliver_committed_entry(entry, state_machine.get_own_term());
    }
    entries.clear();
  }
  components_->services.notified_position = state_machine.get_applied_position();
  notifier.flush_if_due();
}

void Node::reclaim_expired_keys() {
  Components& components = *components_;
  if (components.can_propose()) {
    components.statistics.expired_key_count += components.reclaimer.reclaim_keys(
        components.services.now.monotonic, components.log.get_shard_time(),
        components.notifier.are_expiry_subscribers_behind());
    components.statistics.expired_field_count += components.keyspace.take_reclaimed_field_count();
    return;
  }
  components.reclaimer.suspend_steps();
}

void Node::seal_batch() {
  Components& components = *components_;
  const std::string_view effects = components.keyspace.get_open_effects();
  if (!components.is_primary()) {
    SLOTKV_CHECK(effects.empty() && !components.pipeline.has_open_output());
  } else if (!effects.empty() || components.executor.needs_time_entry()) {
    const LogPosition position = components.log.propose_effects(effects);
    components.state_machine.handle_proposal(position);
    components.pipeline.seal_with_entry(position, effects.size(),
                                        components.take_assignment_updates());
    components.keyspace.seal_batch();
  } else if (components.pipeline.has_open_output()) {
    components.pipeline.seal_with_round(components.log.get_last_position(),
                                        components.log.request_quorum_round());
  }
}

MonotonicTime Node::get_next_wakeup() const {
  const Components& components = *components_;
  if ((!is_exit_prepared_ && has_finished_serving()) || components.scheduler.has_work() ||
      components.links.needs_flush()) {
    return components.services.now.monotonic;
  }
  const MonotonicTime pause_end =
      components.log.are_proposals_paused()
          ? std::max(components.get_backup_pause_end(), components.services.now.monotonic)
          : MonotonicTime::max();
  return std::min(
      {pause_end, components.log.get_next_wakeup(), components.gossip.get_next_wakeup(),
       components.membership_check.get_next_wakeup(), components.handoff_verifier.get_next_wakeup(),
       components.handoff_survey.get_next_wakeup(), components.notifier.get_next_wakeup(),
       components.log.compute_wakeup(components.transfers.get_next_wakeup()),
       components.clients.get_next_wakeup(), components.wait_queue.get_next_wakeup(),
       components.pipeline.get_next_wakeup(), components.reclaimer.get_next_wakeup(),
       is_exit_prepared_ ? MonotonicTime::max()
                         : shutdown_deadline_.value_or(MonotonicTime::max())});
}

SleepReasons Node::get_sleep_reasons() const {
  const ReplicatedLog& log = components_->log;
  const bool is_idle_primary = components_->is_primary() && components_->pipeline.is_empty() &&
                               log.get_commit_index() == log.get_last_position().index;
  return {.is_primary = components_->is_primary(),
          .awaits_messages = !is_idle_primary || log.is_measuring_delays(),
          .awaits_write = log.awaits_write_completion() || log.is_measuring_delays()};
}

Duration Node::get_gossip_time(MonotonicTime now) const {
  return components_->gossip.get_clock().get_time(now);
}

void Node::replace_credentials(const NodeSettings& settings) {
  const std::set<std::string> revoked_names =
      list_revoked_users(components_->settings.credentials, settings.credentials);
  components_->settings.credentials = settings.credentials;
  components_->settings.cluster_secret = settings.cluster_secret;
  components_->links.verify_users();
  std::vector<ClientId> revoked_ids;
  for (const ClientSummary& client : components_->list_clients()) {
    const Session& session = *client.session;
    // A proxy's link serves all of its users, and verify_users has closed the revoked ones'
    // circuits.
    if (session.is_link
            ? !revoked_names.empty() && !components_->links.has_verified_user(session.id)
            : session.is_authenticated() && revoked_names.contains(session.user_name)) {
      revoked_ids.push_back(session.id);
    }
  }
  for (const ClientId id : revoked_ids) {
    components_->kill_client(id);
  }
}

void Node::begin_shutdown() {
  if (is_stopping()) {
    return;
  }
  const bool is_primary = components_->log.get_serving_role() == ServingRole::kPrimary;
  shutdown_deadline_ =
      components_->services.now.monotonic + (is_primary ? kShutdownTimeout : Duration{});
}

// Runs in every batch, because a leadership transfer can fail and a stopping node can win a later
// election.
void Node::transfer_leadership_if_stopping() {
  if (!shutdown_deadline_ || !components_->is_primary()) {
    return;
  }
  if (const Status status = components_->log.transfer_leadership({}); !status) {
    log_warning("stopping without a successor: {}", status.get_error().message);
    shutdown_deadline_ = components_->services.now.monotonic;
  }
}

// With a voter down, a reboot would stop the shard unless the primary can confirm this disk.
void Node::prepare_exit_if_finished() {
  if (is_exit_prepared_ || !has_finished_serving()) [[likely]] {
    return;
  }
  is_exit_prepared_ = true;
  const ShardRecord* shard = components_->cluster_map.find_shard(components_->log.get_shard_id());
  if (shard != nullptr && std::ranges::any_of(shard->nodes, [&](const NodeRecord& node) {
        return node.is_voter && node.is_down && node.id != components_->log.get_node_id();
      })) {
    components_->log.request_clean_stop();
  }
}

bool Node::is_shutdown_complete() const {
  return is_exit_prepared_ && !components_->log.is_recording_clean_stop();
}

bool Node::has_finished_serving() const {
  if (!shutdown_deadline_) {
    return false;
  }
  const bool has_successor = components_->executor.get_admission_state().remote_primary != nullptr;
  const bool is_last_member =
      stopped_peers_.size() + 1 >= components_->log.get_committed_membership().members.size();
  return components_->services.now.monotonic >= *shutdown_deadline_ || is_last_member ||
         (has_successor && components_->pipeline.is_empty());
}

}  // namespace slotkv
