#include "node/shard_replica.h"

#include <algorithm>

#include "storage/effects/copy_pacer.h"
#include "util/features.h"

namespace slotkv {
namespace {

// An import changes such records in every batch. The control plane reacts to none of them at once.
constexpr std::string_view kTransferRecordPrefix = "transfer/";

}  // namespace

ShardReplica::ShardReplica(NodeSettings settings, SharedServices& shared, ClockReading now,
                           const RandomSeeds& seeds)
    : shared_(shared),
      settings_(std::move(settings)),
      statistics_{.start_time = now.monotonic, .run_id = seeds.run_id},
      keyspace_(seeds.keyspace, shared.io.prefault_handler),
      log_(settings_.replication, settings_.address, state_machine_, shared.io.peers,
           shared.io.disk, now, seeds.log),
      transfers_(settings_.transfer, keyspace_, shared.cluster_map, pipeline_, shared.io.peers,
                 seeds.transfers),
      services_{settings_,  statistics_,    keyspace_, log_,          shared.cluster_map,
                transfers_, shared.scripts, feeds_,    event_demand_, shared.io.peers,
                *this,      manager_,       now},
      executor_(services_, keyspace_, queued_transaction_bytes_, seeds.executor) {
  apply_memory_limits();
  clients_.get_import_flow().set_max_socket_count(shared.io.clients.get_max_connection_count());
  clients_.get_import_flow().set_shared_source_count(shared.io.clients.find_shared_source_count());
  services_.replies = &state_machine_.get_replies();
  services_.changes = &state_machine_.get_changes();
  state_machine_.set_unlock_handler([this] { serve_reads_between_entries(); });
  services_.process = shared.io.process_control;
}

void ShardReplica::set_time(ClockReading now) {
  set_log_time(now);
  clients_.set_time(now.monotonic);
}

void ShardReplica::set_log_time(ClockReading now) {
  services_.now = now;
  log_.set_time(now);
}

void ShardReplica::apply_memory_limits() {
  log_.set_memory_limits(settings_.memory, services_.cluster_settings->has_memory_limit());
  keyspace_.set_max_memory_bytes(settings_.memory.max_memory_bytes);
  state_machine_.get_replies().set_capacity(settings_.clients.max_reply_history_bytes);
}

void ShardReplica::replace_credentials(const NodeSettings& settings) {
  const std::set<std::string> revoked_names =
      list_revoked_users(settings_.credentials, settings.credentials);
  settings_.credentials = settings.credentials;
  settings_.cluster_secret = settings.cluster_secret;
  links_.verify_users();
  std::vector<ClientId> revoked_ids;
  for (const ClientSummary& client : list_clients()) {
    const Session& session = *client.session;
    // A proxy's link serves all of its users, and verify_users has closed the revoked ones'
    // circuits.
    if (session.is_link ? !revoked_names.empty() && !links_.has_verified_user(session.id)
                        : session.is_authenticated() && revoked_names.contains(session.user_name)) {
      revoked_ids.push_back(session.id);
    }
  }
  for (const ClientId id : revoked_ids) {
    kill_client(id);
  }
}

void ShardReplica::handle_peer_message(const Endpoint& sender, PeerChannel channel,
                                       std::string_view message) {
  if (channel == PeerChannel::kTransfer && OutcomeExchange::is_own_message(message)) {
    outcome_exchange_.receive_message(message);
  } else if (channel == PeerChannel::kTransfer) {
    transfers_.handle_message(sender, message);
  } else if (channel == PeerChannel::kPubSub) {
    notifier_.handle_peer_message(sender, message);
  } else {
    log_.handle_message(sender, message);
  }
}

void ShardReplica::handle_peer_progress(const Endpoint& sender, PeerChannel channel) {
  if (channel == PeerChannel::kReplication) {
    log_.handle_peer_progress(sender);
  } else if (channel == PeerChannel::kSnapshot) {
    log_.handle_snapshot_progress(sender);
  } else if (channel == PeerChannel::kTransfer) {
    transfers_.handle_partial_message(sender);
  }
}

void ShardReplica::handle_peer_disconnect(const Endpoint& peer, PeerChannel channel) {
  if (channel == PeerChannel::kPubSub) {
    notifier_.handle_peer_disconnect(peer);
  } else if (channel == PeerChannel::kReplication) {
    log_.handle_peer_disconnect(peer);
    shutdown_.handle_member_disconnect(peer);
  }
}

void ShardReplica::handle_disk_completion(const DiskCompletion& completion) {
  if (!completion.status) [[unlikely]] {
    ++statistics_.disk_error_count;
    request_control_phases();
  }
  log_.handle_disk_completion(completion);
}

void ShardReplica::run_batch(bool is_paced) {
  ++statistics_.batch_count;
  is_paced_ = is_paced;
  has_served_between_entries_ = false;
  advance_log();
  release_replies();
  run_requests();
  run_transfers();
  if (has_control_phases_ && is_primary()) {
    shutdown_.transfer_leadership(services_.now.monotonic);
  }
  log_.flush_output();
  if (has_transfer_phases_) {
    grant_import_quota();
  }
  needs_background_jobs_ |= has_control_phases_ || is_primary();
  services_.needs_control_phases |= has_control_phases_ && !is_settled();
}

ControlInputs ShardReplica::read_control_inputs() const {
  return {log_.get_serving_role(), log_.get_term(), log_.get_committed_membership().position,
          shared_.cluster_map.get_version()};
}

bool ShardReplica::are_control_phases_due() const {
  return !is_paced_ || services_.needs_control_phases || keyspace_.has_changed_slots() ||
         control_schedule_.is_due(services_.now.monotonic, read_control_inputs(),
                                  log_.get_end_offset());
}

bool ShardReplica::is_settled() const {
  return manager_.is_settled() && !shutdown_.is_stopping() && !backup_streams_.has_streams() &&
         (is_primary() || pipeline_.is_empty());
}

// Memory that is being freed may be what a request waits for.
void ShardReplica::run_background_jobs() {
  if (needs_background_jobs_ || !wait_queue_.is_empty()) {
    background_jobs_.run_jobs(can_propose());
    needs_background_jobs_ = scheduler_.has_work();
  }
}

// Runs the log's timers, and passes on what it has applied, rolled back or loaded since the last
// batch. No later phase changes the role.
void ShardReplica::advance_log() {
  has_control_phases_ = are_control_phases_due();
  if (has_control_phases_) {
    manager_.run_before_log_timers();
    shutdown_.prepare_exit_if_finished(services_.now.monotonic, has_successor());
  }
  log_.run_timers();
  const std::vector<std::string> record_names = keyspace_.take_changed_records();
  for (const std::string& name : record_names) {
    manager_.handle_record_change(name);
    transfers_.handle_record_change(name);
    notifier_.handle_record_change(name);
    has_control_phases_ |= !name.starts_with(kTransferRecordPrefix);
  }
  has_control_phases_ = has_control_phases_ || are_control_phases_due();
  has_transfer_phases_ = has_control_phases_ || is_primary() || !record_names.empty() ||
                         keyspace_.has_open_copiers() ||
                         transfers_.get_next_wakeup() != MonotonicTime::max();
  has_control_phases_ ? begin_control_phases() : control_schedule_.record_postponement();
}

void ShardReplica::begin_control_phases() {
  services_.needs_control_phases = false;
  control_schedule_.record_run(services_.now.monotonic, read_control_inputs(),
                               log_.get_end_offset());
  statistics_.sample_call_count(services_.now.monotonic);
  manager_.update_serving_state();
  apply_memory_limits();
  if (manager_.is_confirmed_primary() &&
      std::exchange(last_primary_term_, log_.get_term()) != log_.get_term()) {
    ++statistics_.won_election_count;
  }
}

// The next entry may lock their keys again. See ReplicaDrains.
void ShardReplica::serve_reads_between_entries() {
  if (log_.get_serving_role() == ServingRole::kReplica &&
      executor_.get_admission_state().role == ServingRole::kReplica) {
    has_served_between_entries_ = true;
    executor_.begin_batch();
    executor_.start_timing();
    request_runner_.serve_lock_waiters(/*is_between_entries=*/true);
  }
}

// The replies of a deposed primary become redirects, so they need this batch's admission state.
void ShardReplica::release_replies() {
  notifier_.flush_if_due();  // A message precedes the reply to its publisher.
  if (has_control_phases_) {
    backup_streams_.advance_streams(manager_.is_confirmed_primary());
  }
  if (has_transfer_phases_) {
    begin_transfer_batch();
  }
  executor_.begin_batch();
  pipeline_.resolve_batches(log_, executor_.get_admission_state(), services_.now.monotonic);
  notifier_.send_invalidations();
}

// The effects of this phase form one log entry.
void ShardReplica::run_requests() {
  if (has_control_phases_) {
    manager_.run_before_requests();
  }
  manager_.sample_disk_space();
  report_routing_change();
  wait_queue_.wake_connections();
  outcome_exchange_.begin_batch(
      {.now = services_.now.monotonic,
       .shard_time = log_.get_shard_time(),
       .shard_id = log_.get_shard_id(),
       .node_id = log_.get_node_id(),
       .primary_term = manager_.is_confirmed_primary() ? log_.get_term().value : 0,
       .can_propose = can_propose()});
  request_runner_.run_requests();
  has_control_phases_ |= services_.needs_control_phases;
  outcome_exchange_.finish_batch();
  notifier_.send_invalidations();
  notifier_.flush_if_due();
  if (can_propose()) {
    notifier_.add_effects();
    backup_streams_.update_retention_record();
  }
  if (has_transfer_phases_) {
    transfers_.finish_client_batch();
    reclaim_expired_keys();
  }
  seal_batch();
}

// The transfers have their own log entry, so that the copiers have seen the requests' effects.
void ShardReplica::run_transfers() {
  if (has_transfer_phases_) {
    pace_copiers();
  }
  if (has_control_phases_) {
    manager_.run_after_requests(can_propose());
  }
  manager_.advance_catalog(can_propose());
  if (has_transfer_phases_) {
    transfers_.run_jobs(log_.get_last_position().index.value + 1);
  }
  seal_batch();
  report_routing_change();
}

CommitStepResult ShardReplica::run_commit_step() {
  const ServingRole role = log_.get_serving_role();
  const bool is_serving = role == ServingRole::kPrimary || role == ServingRole::kReplica;
  // A replica's requests may wait for a barrier, and a message precedes the reply to its publisher.
  if (!is_serving || role != executor_.get_admission_state().role || notifier_.is_flush_due() ||
      has_served_between_entries_ ||
      (role == ServingRole::kReplica && wait_queue_.count_connections() > 0)) {
    return CommitStepResult::kNeedsBatch;
  }
  log_.flush_commit_output();
  if (!log_.needs_full_flush() && !keyspace_.has_changed_records() && !are_control_phases_due()) {
    control_schedule_.record_postponement();
    return CommitStepResult::kIdle;
  }
  if (!pipeline_.can_release_batch(log_)) {
    return CommitStepResult::kNoReplies;
  }
  clients_.set_time(services_.now.monotonic);
  executor_.update_read_position();
  pipeline_.resolve_batches(log_, executor_.get_admission_state(), services_.now.monotonic);
  notifier_.send_invalidations();
  return CommitStepResult::kReleasedReplies;
}

void ShardReplica::grant_import_quota() {
  if (ImportFlowController& import_flow = clients_.get_import_flow(); import_flow.needs_quota()) {
    import_flow.grant_quota({.uncommitted_bytes = pipeline_.get_unresolved_entry_bytes(),
                             .has_lagging_member = log_.has_lagging_member(),
                             .paced_iteration_bytes = transfers_.get_iteration_bytes(),
                             .max_iteration_bytes = settings_.transfer.max_bytes_per_iteration});
  }
}

void ShardReplica::send_replies() {
  for (const ClientId source_id : links_.flush_connections(
           {log_.get_shard_id(), executor_.get_read_position(), services_.now.monotonic,
            &transfers_, kLoggedRepliesFeature.is_enabled(log_.get_format_version()),
            log_.get_serving_role() == ServingRole::kPrimary})) {
    transfers_.handle_client_closed(source_id);
  }
}

MonotonicTime ShardReplica::get_next_wakeup() const {
  const MonotonicTime now = services_.now.monotonic;
  if (now < request_runner_.get_resume_time()) [[unlikely]] {
    return now + 1ms;  // Its ready connections must not make the loop spin.
  }
  if (scheduler_.has_work() || links_.needs_flush()) {
    return now;
  }
  const MonotonicTime pause_end = log_.are_proposals_paused()
                                      ? std::max(backup_streams_.get_pause_end(), now)
                                      : MonotonicTime::max();
  return std::min({pause_end, control_schedule_.get_next_wakeup(), log_.get_next_wakeup(),
                   manager_.get_next_wakeup(), notifier_.get_next_wakeup(),
                   log_.compute_wakeup(transfers_.get_next_wakeup()), clients_.get_next_wakeup(),
                   wait_queue_.get_next_wakeup(), pipeline_.get_next_wakeup(),
                   reclaimer_.get_next_wakeup(), outcome_exchange_.get_next_wakeup(),
                   shutdown_.get_next_wakeup(now, has_successor())});
}

ClientTotals ShardReplica::get_client_totals() const {
  ClientTotals totals = clients_.get_totals();
  totals.waiting_client_count = wait_queue_.count_connections();
  totals.buffer_bytes += queued_transaction_bytes_;
  return totals;
}

void ShardReplica::begin_transfer_batch() {
  const bool is_primary = manager_.is_confirmed_primary();
  clients_.get_import_flow().release_former_sources(transfers_);
  const bool can_run_transfers =
      is_primary && log_.has_proposal_capacity() && !log_.has_single_voter() &&
      keyspace_.get_undo_bytes() < settings_.replication.max_uncommitted_bytes;
  transfers_.begin_batch(
      {.now = log_.get_running_time(),
       .shard_time = log_.get_shard_time(),
       .shard_id = log_.get_shard_id(),
       .node_id = log_.get_node_id(),
       .primary_term = is_primary ? log_.get_term().value : 0,
       .has_proposal_capacity = can_run_transfers,
       .has_lagging_member = log_.has_lagging_member(),
       .needs_recovery_plan = services_.recovery_state != RecoveryState::kCurrent,
       .memory_limits = log_.get_shard_memory_limits(),
       .source_buffer_bytes = clients_.get_import_flow().get_buffer_bytes(),
       .client_request_count = request_runner_.count_client_requests(),
       .format_version = log_.get_format_version(),
       .scheduler = shared_.transfer_scheduler,
       .next_log_index = log_.get_last_position().index.value + 1,
       .commit_index = log_.get_commit_index().value,
       .outdated_member_address = manager_.get_outdated_member_address(),
       .request_log_space = [this](uint64_t byte_count) {
         return manager_.request_log_space(byte_count);
       }});
  clients_.get_import_flow().set_max_buffer_bytes(transfers_.get_max_source_buffer_bytes());
}

void ShardReplica::reclaim_expired_keys() {
  const ExpiryCounts forced = keyspace_.take_forced_expiry_counts();
  statistics_.expired_key_count += forced.key_count;
  statistics_.expired_field_count += forced.field_count;
  if (can_propose()) {
    statistics_.expired_key_count += reclaimer_.reclaim_keys(
        services_.now.monotonic, log_.get_shard_time(), notifier_.are_expiry_subscribers_behind());
    statistics_.expired_field_count += keyspace_.take_reclaimed_field_count();
    return;
  }
  reclaimer_.suspend_steps();
}

void ShardReplica::seal_batch() {
  const bool has_effects = !keyspace_.get_open_effects().empty();
  if (!is_primary()) {
    SLOTKV_CHECK(!has_effects && !pipeline_.has_open_output());
  } else if (has_effects || executor_.needs_time_entry()) {
    if (const std::string_view records = services_.replies->seal_proposal(log_.get_term().value);
        !records.empty()) {
      keyspace_.record_replies(records);
    }
    const std::string_view effects = keyspace_.get_open_effects();
    const LogPosition position = log_.propose_effects(effects);
    state_machine_.handle_proposal(position);
    pipeline_.seal_with_entry(position, effects.size(), manager_.take_assignment_updates());
    keyspace_.seal_batch();
  } else if (pipeline_.has_open_output()) {
    pipeline_.seal_with_round(log_.get_last_position(), log_.request_quorum_round());
  }
}

void ShardReplica::pace_copiers() {
  if (keyspace_.has_open_copiers()) [[unlikely]] {
    const Duration duration = read_batch_duration();
    keyspace_.pace_copiers(
        {services_.now.monotonic + duration, duration, pipeline_.get_oldest_held_time()});
  }
  keyspace_.set_replica_backlogged(log_.has_backlogged_member());
  log_.set_copier_backlogged(keyspace_.is_copier_backlogged());
}

void ShardReplica::report_routing_change() {
  if (manager_.take_routing_change()) {
    wait_queue_.handle_slot_change();
  }
}

}  // namespace slotkv
