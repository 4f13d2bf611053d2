#include "transfer/transfer_manager.h"

#include "transfer/import_fingerprints.h"
#include "transfer/import_jobs.h"
#include "transfer/import_supervisor.h"
#include "transfer/migration_control.h"
#include "transfer/owner_position.h"
#include "transfer/slot_recovery.h"
#include "transfer/stalled_migrations.h"

namespace slotkv {
namespace {

// A server that takes turns runs a timer of this duration at its next tick.
constexpr Duration kNextTickDelay = 1ms;
constexpr Duration kCapacityPollInterval = 10ms;

// Calls `visitor` with the slots and the move of each job that keeps transactions off its slots.
template <typename Visitor>
void visit_moves(const JobTable& jobs, Visitor visitor) {
  for (const OutgoingMigration& job : jobs.outgoing.get_records()) {
    if (job.is_frozen()) {
      visitor(job.slots, SlotMove{MovePhase::kMigrating, job.peer_shard_id});
    }
  }
  for (const IncomingMigration& job : jobs.incoming.get_records()) {
    const bool is_prepared = job.state == TargetState::kPrepared;
    visitor(job.slots, SlotMove{is_prepared ? MovePhase::kPrepared : MovePhase::kImporting,
                                job.peer_shard_id});
  }
}

SlotSet list_publishing_slots(const JobTable& jobs) {
  SlotSet slots;
  for (const IncomingMigration& pull : jobs.incoming.get_records()) {
    if (pull.state == TargetState::kPrepared) {
      slots.insert_set(jobs.list_unpulled_conflict_slots(pull));
    }
  }
  return slots;
}

bool has_work(const TransferContext& context) {
  return context.jobs.has_running_jobs() || context.messenger.has_queued_messages();
}

}  // namespace

struct TransferManager::Components {
  TransferContext context;
  MigrationSource source{context};
  PublicationPreparer preparer{context};
  MigrationTarget target{context, preparer};
  MigrationControl control{context, source, target};
  ImportSessions import_sessions{context};
  ImportSupervisor supervisor{context, import_sessions, target, preparer};
  ImportJobs imports{context, import_sessions, supervisor};
  SlotRecovery recovery{context, source, target};
};

TransferManager::TransferManager(const TransferConfig& config, Keyspace& keyspace,
                                 const ClusterMap& cluster_map, PeerSender& confirmed_peers,
                                 PeerSender& peers, uint64_t random_seed)
    : components_(
          new Components{{config, keyspace, cluster_map, confirmed_peers, peers, random_seed}}) {}

TransferManager::~TransferManager() = default;

void TransferManager::handle_message(const Endpoint& sender, std::string_view message) {
  TransferContext& context = components_->context;
  context.messenger.receive_message(sender, message, context.budget.get_message_limit(),
                                    components_->target.count_deferred_bytes());
  if (context.messenger.has_queued_messages()) {
    context.request_wakeup(context.environment.now);
  }
}

void TransferManager::handle_partial_message(const Endpoint& sender) {
  components_->context.messenger.handle_partial_message(sender);
  components_->target.handle_partial_message(sender);
}

void TransferManager::handle_client_closed(ClientId client_id) {
  if (is_import_source(client_id)) {
    components_->import_sessions.handle_client_closed(client_id);
    components_->context.request_wakeup(components_->context.environment.now);
  }
}

void TransferManager::handle_record_change(std::string_view name) {
  components_->context.jobs.reload_record(name);
}

void TransferManager::begin_batch(const TransferEnvironment& environment) {
  auto& [context, source, preparer, target, control, import_sessions, supervisor, imports,
         recovery] = *components_;
  if (environment.primary_term != context.environment.primary_term) {
    source.reset_sessions();
    target.reset_sessions();
    import_sessions.reset_sessions();
    context.messenger.release_buffers();
    context.request_wakeup(environment.now);
  }
  context.environment = environment;
  target.trim_deferred_chunks();
  throttled_slots_ = source.list_throttled_slots();
  publishing_slots_ = list_publishing_slots(context.jobs);
  context.pacer.measure_load(environment.now, environment.client_request_count,
                             environment.scheduler);
  context.budget.recompute_reservations();
  // A replica can apply a rollback and the next job's data faster than it frees in the background.
  while (context.keyspace.get_memory_usage().dropped_staged_bytes > 0 &&
         context.budget.is_exceeded() && context.keyspace.run_maintenance(kFreeingStepCount)) {
  }
}

void TransferManager::finish_client_batch() {
  components_->import_sessions.record_progress();
  record_owner_term(components_->context);
}

void TransferManager::run_jobs(uint64_t next_log_index) {
  TransferContext& context = components_->context;
  context.environment.next_log_index = next_log_index;
  context.next_wakeup = MonotonicTime::max();
  components_->preparer.advance_preparation();
  if (context.environment.primary_term == 0) {
    return;
  }
  if (has_work(context)) {
    advance_jobs();
    publishing_slots_ = list_publishing_slots(context.jobs);
    record_owner_term(context);
  }
  const bool has_migrations =
      !context.jobs.outgoing.is_empty() || !context.jobs.incoming.is_empty();
  context.request_wakeup(context.messenger.send_due_probes(has_migrations));
}

void TransferManager::advance_jobs() {
  auto& [context, source, preparer, target, control, import_sessions, supervisor, imports,
         recovery] = *components_;
  if (!context.environment.has_proposal_capacity) {
    return context.request_wakeup(context.environment.now + kCapacityPollInterval);
  }
  // No slots are frozen before the fingerprints that their handoff carries are complete and small.
  if (std::exchange(restored_term_, context.environment.primary_term) !=
      context.environment.primary_term) {
    context.jobs.restore_listed_fingerprints();  // Earlier releases can leave some missing.
    context.needs_fingerprint_compaction = true;
  }
  context.needs_fingerprint_compaction =
      context.needs_fingerprint_compaction &&
      compact_import_fingerprints(context.keyspace, context.config.max_bytes_per_iteration);
  const StepProgress admission = advance_migrations();
  supervisor.run_timers();
  context.budget.recompute_reservations();
  if (admission == StepProgress::kDone) {
    supervisor.resolve_budget_deadlock();
  }
  if (context.budget.is_freeing_memory()) {
    // A job may be waiting for the memory that is being freed.
    context.request_wakeup(context.environment.now + kCapacityPollInterval);
  }
  if (!has_work(context)) {
    context.messenger.release_buffers();
  }
}

// After a forced recovery, the log may lack any step of a migration, so only a plan may end one.
StepProgress TransferManager::advance_migrations() {
  auto& [context, source, preparer, target, control, import_sessions, supervisor, imports,
         recovery] = *components_;
  if (context.environment.needs_recovery_plan) [[unlikely]] {
    context.messenger.release_buffers();
    return StepProgress::kDone;
  }
  // A copier has not seen the open effects.
  const auto is_batch_empty = [this] {
    return components_->context.keyspace.get_open_effects().empty();
  };
  if (is_batch_empty()) {
    source.freeze_prepared_slots();
  }
  if (is_batch_empty()) {
    source.send_chunks();
  } else {
    context.request_wakeup(context.environment.now);
  }
  process_messages();
  if (is_batch_empty()) {
    source.freeze_prepared_slots();  // Before another batch of writes can revoke the seal.
  }
  source.run_timers();
  target.run_timers();
  return target.admit_queued_jobs();
}

void TransferManager::process_messages() {
  TransferContext& context = components_->context;
  TransferMessenger& messenger = context.messenger;
  MigrationSource& source = components_->source;
  MigrationTarget& target = components_->target;
  const size_t initial_bytes = messenger.get_queued_bytes();
  while (messenger.has_queued_messages() &&
         initial_bytes - messenger.get_queued_bytes() < context.config.max_bytes_per_iteration) {
    // More messages may remain, and an acknowledgement lets the next iteration send more.
    context.request_wakeup(context.environment.now +
                           (context.pacer.needs_turns() ? kNextTickDelay : Duration{}));
    std::string bytes;
    const std::optional<TransferMessage> message = messenger.dequeue_message(bytes);
    if (!message) {
      continue;
    }
    const auto dispatch_body = [&](const auto& body) {
      if constexpr (requires { source.handle_message(message->sender, body); }) {
        source.handle_message(message->sender, body);
      } else if constexpr (!std::same_as<decltype(body), const RouteProbe&>) {
        target.handle_message(message->sender, body);
      }
    };
    std::visit(dispatch_body, message->body);
  }
}

MonotonicTime TransferManager::get_next_wakeup() const { return components_->context.next_wakeup; }

std::optional<SlotMove> TransferManager::find_move(Slot slot) const {
  const TransferContext& context = components_->context;
  std::optional<SlotMove> result;
  if (context.keyspace.get_slot_status(slot).state != SlotState::kStable) {
    visit_moves(context.jobs, [&](const SlotSet& slots, SlotMove move) {
      if (slots.contains(slot)) {
        result = move;
      }
    });
  }
  return result;
}

bool TransferManager::is_import_source(ClientId client_id) const {
  return components_->import_sessions.get_connections().contains_client(client_id);
}

uint64_t TransferManager::get_max_source_buffer_bytes() const {
  return components_->context.budget.get_buffer_limit();
}

size_t TransferManager::get_iteration_bytes() const {
  return components_->context.pacer.get_iteration_bytes();
}

bool TransferManager::reserve_import_turn() {
  TransferContext& context = components_->context;
  return context.pacer.reserve_turn(context.import_stream) == Duration{};
}

std::optional<MonotonicTime> TransferManager::find_import_resume_time() const {
  const TransferContext& context = components_->context;
  const Duration delay = context.pacer.get_delay(context.import_stream);
  return delay > Duration{} ? std::optional(context.environment.now + delay) : std::nullopt;
}

uint64_t TransferManager::get_reserved_serving_bytes() const {
  return components_->context.budget.get_reserved_serving_bytes();
}

ImportGauges TransferManager::get_import_gauges() const {
  const TransferContext& context = components_->context;
  const JobTable& jobs = context.jobs;
  SlotSet importing_slots;
  for (const IncomingMigration& job : jobs.incoming.get_records()) {
    importing_slots.insert_set(job.slots);
  }
  for (const ImportJob& job : jobs.imports.get_records()) {
    importing_slots.insert_set(job.slots);
  }
  uint64_t migrating_slot_count = 0;
  for (const OutgoingMigration& job : jobs.outgoing.get_records()) {
    if (job.state == SourceState::kCopying || job.is_frozen()) {
      migrating_slot_count += job.slots.count_slots();
    }
  }
  // Source input beyond the budget's share counts toward the limit of the client buffers.
  const uint64_t buffer_bytes =
      context.budget.get_source_buffer_bytes() + components_->target.count_deferred_bytes() +
      (jobs.incoming.is_empty() ? 0 : context.messenger.get_queued_bytes());
  return {.import_jobs = jobs.imports.count_records(),
          .import_sources = components_->import_sessions.get_connections().count_clients(),
          .importing_slots = importing_slots.count_slots(),
          .migrating_slots = migrating_slot_count,
          .import_memory_bytes = context.budget.get_allocated_bytes() + buffer_bytes,
          .import_budget_bytes = context.environment.memory_limits.import_budget_bytes};
}

std::vector<MovingSlot> TransferManager::list_moving_slots() const {
  std::vector<MovingSlot> moving_slots;
  visit_moves(components_->context.jobs, [&](const SlotSet& slots, SlotMove move) {
    for (const Slot slot : slots.list_slots()) {
      moving_slots.push_back({slot, move});
    }
  });
  std::ranges::sort(moving_slots, {}, &MovingSlot::slot);
  return moving_slots;
}

std::vector<SlotDeparture> TransferManager::list_departures() const {
  const TransferContext& context = components_->context;
  std::vector<SlotDeparture> departures;
  if (context.environment.primary_term == 0) {  // A proxy consults only the primary.
    return departures;
  }
  for (const OutgoingMigration& job : context.jobs.outgoing.get_records()) {
    if ((!job.is_decided() && components_->source.is_handoff_imminent(job)) ||
        (job.decision.outcome == MigrationOutcome::kSuccess &&
         context.cluster_map.get_assignment(job.slots.ranges.front().first).epoch < job.epoch)) {
      departures.push_back({job.slots, job.peer_shard_id});
    }
  }
  return departures;
}

bool TransferManager::has_unfinished_jobs() const {
  return components_->context.jobs.has_running_jobs();
}

std::vector<std::string> TransferManager::describe_stalled_jobs() const {
  const TransferContext& context = components_->context;
  return describe_stalled_migrations(context.jobs, context.environment.shard_time);
}

void TransferManager::store_record(std::string_view name, std::string_view value) {
  components_->context.keyspace.set_record(name, value);
}

ImportJobs& TransferManager::get_imports() { return components_->imports; }

MigrationControl& TransferManager::get_migrations() { return components_->control; }

SlotRecovery& TransferManager::get_recovery() { return components_->recovery; }

}  // namespace slotkv
