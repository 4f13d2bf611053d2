#include "simulation/scenario.h"

#include <cstdio>

#include "pubsub/event_settings.h"
#include "simulation/cluster_inspector.h"
#include "simulation/cross_shard_workload.h"
#include "simulation/data_client.h"
#include "simulation/expiry_probe.h"
#include "simulation/fault_scheduler.h"
#include "simulation/history_checker.h"
#include "simulation/import_source.h"
#include "simulation/node_replacement.h"
#include "simulation/operation_generator.h"
#include "simulation/operator.h"
#include "simulation/proxy_faults.h"
#include "simulation/pubsub_client.h"
#include "simulation/queue_workload.h"
#include "simulation/scan_client.h"
#include "simulation/table_operations.h"
#include "simulation/tracking_client.h"
#include "util/log.h"

namespace slotkv::simulation {
namespace {

constexpr Duration kFaultPhase = 8s;
constexpr Duration kRecoveryTimeout = 40s;
constexpr Duration kMaxClockSkew = 10ms;
constexpr size_t kGroupCount = 3;
constexpr size_t kDataClientCount = 3;
constexpr size_t kImportSourceCount = 2;

const World* logged_world = nullptr;

void print_log_line(LogLevel /*level*/, std::string_view message) {
  const std::chrono::duration<double> elapsed = logged_world->get_elapsed();
  std::string actor(logged_world->get_actor_name());
  if (const uint16_t port = LogScope::get_current_port(); port != 0 && actor.starts_with("host")) {
    actor = format_text("machine{}", port - Machine::kFirstClientPort);
  }
  std::puts(format_text("{:10.6f} {:9} {}", elapsed.count(), actor, message).c_str());
  std::fflush(stdout);
}

// Small limits make checkpoints, snapshots and backpressure frequent.
ClusterOptions draw_cluster_options(Random& random, const FeatureSet& features) {
  ClusterOptions options{.shard_count = 1 + (1 + random.draw_below(4)) / 2,
                         .random_seed = random()};
  const auto draw_size = [&](size_t minimum, uint64_t doubling_count) {
    return minimum << random.draw_below(doubling_count + 1);
  };
  NodeSettings& settings = options.settings;
  settings.durability = random.draw_boolean(0.2) ? Durability::kReplicated : Durability::kFsync;
  settings.replication.max_uncommitted_bytes = draw_size(2 * kKiB, 8);
  settings.replication.max_inflight_bytes = settings.replication.max_uncommitted_bytes / 4;
  settings.replication.max_backlog_bytes = draw_size(8 * kKiB, 6);
  settings.replication.unused_file_timeout = 2s;
  settings.replication.checkpoint_log_bytes = draw_size(8 * kKiB, 6);
  settings.replication.snapshot_chunk_bytes = draw_size(256, 6);
  settings.transfer.max_bytes_per_iteration = draw_size(256, 6);
  settings.transfer.max_window_bytes = draw_size(settings.transfer.max_bytes_per_iteration, 3);
  settings.transfer.max_unfrozen_seal_count = options.random_seed % 3 * 4;
  settings.transfer.max_unprepared_key_count = 1;
  settings.transfer.prepared_keys_per_iteration = 2;
  settings.transfer.import_grace = Milliseconds(draw_size(100, 4));
  settings.transfer.import_idle_timeout = 2s;
  settings.transfer.migration_timeout = Milliseconds(draw_size(500, 3));
  settings.memory.import_budget_bytes = draw_size(64 * kKiB, 8);
  if (features.contains(Feature::kLowMemory)) {
    settings.memory.max_memory_bytes =
        settings.memory.import_budget_bytes + draw_size(16 * kKiB, 4);
  }
  if (features.contains(Feature::kLowDisk)) {
    settings.min_free_disk_bytes = draw_size(32 * kKiB, 2);
  }
  if (features.contains(Feature::kPubSub)) {
    settings.keyspace_event_flags = *parse_event_flags(random.draw_boolean(0.5) ? "Ex" : "KEAnm");
  }
  if (features.contains(Feature::kTracking)) {
    settings.clients.max_tracked_key_count = draw_size(8, 5);
  }
  if (features.contains(Feature::kRepair)) {
    settings.repair = {.delay = 1s,
                       .max_down_percent = draw_size(25, 2),
                       .host_bytes_per_second = draw_size(256 * kKiB, 6)};
  }
  settings.repair.needs_suspension_witness =
      features.contains(Feature::kSingleFault) || !features.contains(Feature::kResetBesideDeadPeer);
  options.has_two_zones = features.contains(Feature::kResetBesideDeadPeer) &&
                          !features.contains(Feature::kRepair) &&
                          !features.contains(Feature::kSharedServers);
  settings.replication.initial_format_version = features.get_initial_format_version();
  if (features.contains(Feature::kCrossShard)) {
    options.shard_count = 2 + random.draw_below(2);
  }
  if (features.contains(Feature::kSharedServers)) {
    options.shard_count = std::max<size_t>(options.shard_count, 2);
    // The loss of a host with two members of a shard is not a single fault.
    const bool separates_members =
        features.contains(Feature::kSingleFault) || random.draw_boolean(0.85);
    options.shared_host_count =
        separates_members ? Cluster::kFounderCount : 1 + random.draw_below(2);
    // Two spares of one host could join the same shard.
    options.shares_last_host = !features.contains(Feature::kRepair);
    // A run writes too little for an idle node to reach the default limit.
    options.max_log_percent = random.draw_boolean(0.7) ? draw_size(5, 3) : options.max_log_percent;
    settings.health.balance_delay = 300ms;
  }
  return options;
}

std::vector<KeyGroup> create_groups(const Cluster& cluster, const FeatureSet& features) {
  std::vector<KeyGroup> groups;
  for (size_t index = 0; index < kGroupCount; ++index) {
    const size_t first =
        cluster.get_initial_slots(index % cluster.get_shards().size()).first.value + 10 * index;
    groups.push_back({index, {make_slot(first), make_slot(first + 1), make_slot(first + 5)}});
  }
  if (features.contains(Feature::kFlush)) {
    groups.resize(1);
  }
  groups.front().is_table_driven =
      features.contains(Feature::kFlush) || features.contains(Feature::kAllCommands);
  return groups;
}

void store_slot_group(Cluster& cluster, const KeyGroup& group) {
  Command command{"CLUSTER", "ADDGROUP", "group", "SLOTSRANGE"};
  for (const Slot slot : group.slots) {
    command.insert(command.end(), 2, std::to_string(slot.value));
  }
  SLOTKV_CHECK(cluster.connect_to(*cluster.find_owner(group.slots[0])).run_command(command) ==
               "OK");
}

// Reads every key back from the converged cluster.
class Auditor {
 public:
  Auditor(Cluster& cluster, History& history) : cluster_(cluster), history_(history) {}

  void audit_keys() {
    for (const KeyGroup& group : history_.groups) {
      history_.final_journals.push_back(run_read({"GET", group.make_journal_key()}).text);
      if (group.is_table_driven) {
        history_.final_time_journal = run_read({"GET", group.make_time_journal_key()}).text;
      }
      for (const Command& command :
           group.is_table_driven ? list_table_key_reads(group) : list_key_reads(group)) {
        Operation operation{{.start_time = cluster_.get_world().get_elapsed()},
                            history_.operations.size(),
                            group.index};
        operation.outcome = Outcome::kSucceeded;
        operation.commands = {command};
        operation.replies = {run_read(command)};
        operation.version = history_.final_journals.back().size() / kJournalRecordBytes;
        operation.end_time = cluster_.get_world().get_elapsed();
        history_.operations.push_back(std::move(operation));
      }
    }
    for (Import& job : history_.imports) {
      for (const auto& [key, expected_value] : job.expected_values) {
        if (const Reply reply = run_read({"GET", key}); !reply.is_null()) {
          job.final_values[key] = reply.text;
        }
      }
    }
  }

 private:
  Reply run_read(const Command& command, bool may_retry = true) {
    // A primary whose stall has just ended can be judged slow, and then transfers leadership.
    const std::string& key = command[command[0] == "XINFO" ? 2 : 1];
    const Slot slot = compute_slot(key);
    cluster_.get_world().run_until([&] { return cluster_.find_owner(slot) != nullptr; }, 100ms);
    Machine* owner = cluster_.find_owner(slot);
    Reply reply{client::ReplyType::kError, "no primary"};
    if (owner != nullptr) {
      BlockingClient& client =
          clients_.try_emplace(owner->get_index(), cluster_.get_world(), *owner).first->second;
      client.send_command(command);
      reply = client.receive_reply();
      if (may_retry && reply.has_error_code("MOVED") && cluster_.find_owner(slot) != owner) {
        return run_read(command, /*may_retry=*/false);
      }
    }
    if (reply.is_error() && !reply.has_error_code("WRONGTYPE") && reply.text != "ERR no such key") {
      cluster_.get_world().report_violation(
          format_text("the healed cluster cannot read {}: {}", key, reply.text));
    }
    return reply;
  }

  Cluster& cluster_;
  History& history_;
  std::map<size_t, BlockingClient> clients_;
};

Coverage measure_history_coverage(const History& history) {
  Coverage coverage;
  for (const Operation& operation : history.operations) {
    ++(operation.outcome == Outcome::kSucceeded ? coverage.succeeded_operation_count
       : operation.outcome == Outcome::kRefused ? coverage.refused_operation_count
                                                : coverage.unknown_operation_count);
    coverage.proxied_operation_count +=
        operation.outcome == Outcome::kSucceeded && !operation.shard_id ? 1 : 0;
  }
  for (const Import& job : history.imports) {
    ++(job.final_values.empty() ? coverage.rolled_back_import_count
                                : coverage.published_import_count);
  }
  for (const auto& [slot, periods] : history.ownership) {
    coverage.slot_handoff_count += periods.size() - 1;
  }
  return coverage;
}

// The actors and the phases of one run.
class Scenario {
 public:
  Scenario(Cluster& cluster, const FeatureSet& features, Durability durability)
      : cluster_(cluster), features_(features), durability_(durability) {}

  ScenarioResult run_phases() {
    prepare_cluster();
    const Duration end_time = world_.get_elapsed() + kFaultPhase;
    start_clients(end_time);
    start_operators(end_time);
    start_faults(end_time);
    world_.run_for(kFaultPhase);
    if (const Status status = wait_for_convergence()) {
      Auditor(cluster_, history_).audit_keys();
      if (queue_workload_) {
        queue_workload_->check_jobs();
      }
      if (cross_shard_workload_) {
        cross_shard_workload_->check_transactions(history_.clock_tolerances);
      }
      if (tracking_client_) {
        tracking_client_->check_caches();
      }
      if (pubsub_client_) {
        pubsub_client_->check_deliveries(scheduler_->count_faults() > 0 ||
                                         features_.contains(Feature::kReplaceNode) ||
                                         features_.contains(Feature::kUpgrade));
        if (features_.contains(Feature::kSingleFault) && pubsub_client_->count_proxy_closes() > 0) {
          world_.report_violation("a single fault has closed the proxy's subscriber");
        }
      }
    } else {
      world_.report_violation("the cluster does not recover: " + status.get_error().message);
    }
    return {world_.get_violations().empty() ? check_history(history_) : world_.get_violations(),
            measure_coverage(), world_.get_trace_digest()};
  }

 private:
  Slot get_scanned_slot() const { return history_.groups.back().slots[1]; }

  void prepare_cluster() {
    for (Machine& machine : cluster_.get_machines()) {
      machine.set_wall_clock_error(world_.draw_duration(-kMaxClockSkew, kMaxClockSkew));
    }
    for (Host& host : cluster_.get_hosts()) {  // More nodes share each commit of a slower disk.
      host.set_extra_disk_latency(random_.draw_boolean(0.5) ? world_.draw_duration({}, 4ms) : 0ms);
    }
    observe_cluster(cluster_, history_);
    if (features_.contains(Feature::kRepair)) {
      spare_count_ = features_.contains(Feature::kReplaceNode)
                         ? 1
                         : 1 + random_.draw_below(cluster_.get_shards().size());
      for (const Shard& shard : std::span(cluster_.get_shards()).first(spare_count_)) {
        Cluster::add_spare(*shard.machines.back(), *shard.machines.front());
        // No shard may claim this spare, because it may have a member with a wrong clock already.
        if (features_.contains(Feature::kStepWallClock) &&
            &shard == &cluster_.get_shards().back()) {
          shard.machines.back()->set_wall_clock_error(1h);
        }
      }
    }
    if (features_.contains(Feature::kSlotGroup)) {
      store_slot_group(cluster_, history_.groups.front());
    }
    if (features_.contains(Feature::kScan)) {
      ScanClient::load_elements(cluster_, get_scanned_slot());
    }
  }

  void start_clients(Duration end_time) {
    const bool is_read_mostly = random_.draw_boolean(0.15);
    if (features_.contains(Feature::kProxy)) {
      proxy_faults_.emplace(cluster_, end_time);
    }
    for (size_t index = 0; index < kDataClientCount; ++index) {
      data_clients_.emplace_back(
          cluster_, end_time, history_, features_, index,
          !is_read_mostly ? WritePattern::kContinuous
          : index == 0    ? WritePattern::kIntermittent
                          : WritePattern::kNone,
          proxy_faults_ && index > 0 ? &proxy_faults_->get_proxy() : nullptr);
    }
    if (features_.contains(Feature::kImport)) {
      for (uint64_t count = 1 + random_.draw_below(kImportSourceCount); count > 0; --count) {
        import_sources_.emplace_back(cluster_, end_time, history_);
      }
    }
    if (features_.contains(Feature::kScan)) {
      scan_client_.emplace(cluster_, end_time, get_scanned_slot(),
                           features_.contains(Feature::kRepair));
    }
    if (features_.contains(Feature::kPubSub)) {
      pubsub_client_.emplace(cluster_, end_time, get_scanned_slot());
    }
    if (features_.contains(Feature::kTracking)) {
      tracking_client_.emplace(cluster_, end_time, get_scanned_slot(),
                               proxy_faults_ ? &proxy_faults_->get_proxy() : nullptr);
    }
    if (features_.contains(Feature::kQueue)) {
      queue_workload_.emplace(cluster_, end_time, get_scanned_slot(),
                              proxy_faults_ ? &proxy_faults_->get_proxy() : nullptr);
    }
    if (features_.contains(Feature::kCrossShard)) {
      // The reference keyspace of the first group would not count these keys.
      cross_shard_workload_.emplace(
          cluster_, end_time,
          std::vector{history_.groups[1].slots[1], history_.groups[2].slots[2]});
    }
    // A replica that is cut off needs one clock that is not slow.
    if (features_.contains(Feature::kReadAtDeadline) &&
        (features_.contains(Feature::kSingleFault) ||
         !features_.contains(Feature::kSlowBothClocks))) {
      expiry_probe_.emplace(cluster_, end_time);
    }
  }

  void start_operators(Duration end_time) {
    operator_.emplace(cluster_, end_time, history_.groups,
                      features_.contains(Feature::kManualMove));
    if (features_.contains(Feature::kReplaceNode)) {
      for (const Shard& shard : std::span(cluster_.get_shards()).subspan(spare_count_)) {
        const bool uses_separate_steps = !features_.contains(Feature::kSingleFault) &&
                                         spare_count_ == 0 && random_.draw_boolean(0.3);
        replacements_.emplace_back(cluster_, end_time, shard, uses_separate_steps);
      }
    }
  }

  // Another program takes and releases space, and leaves plenty of it at `end_time`.
  void vary_free_disk_space(Host& host, Duration end_time) {
    const bool has_ended = world_.get_elapsed() >= end_time;
    const uint64_t free_bytes = has_ended ? kGiB : random_.draw_below(512 * kKiB);
    host.set_disk_capacity(host.count_used_disk_bytes() + free_bytes, /*is_checked=*/false);
    if (!has_ended) {
      world_.schedule_event(
          std::min(world_.draw_duration(300ms, 3s), end_time - world_.get_elapsed()),
          [this, &host, end_time] { vary_free_disk_space(host, end_time); });
    }
  }

  void start_faults(Duration end_time) {
    for (Machine& machine : cluster_.get_machines()) {
      if (features_.contains(Feature::kLowDisk) &&
          machine.get_host().get_machines().front() == &machine) {
        vary_free_disk_space(machine.get_host(), end_time);
      }
    }
    if (features_.contains(Feature::kSingleFault)) {
      std::vector<Slot> slots;
      std::ranges::transform(cluster_.get_shards(), std::back_inserter(slots), &Shard::pinned_slot);
      for (const KeyGroup& group : history_.groups) {
        slots.push_back(group.slots.front());
      }
      probe_.emplace(cluster_, end_time, slots);
    }
    injector_.emplace(cluster_, end_time, durability_, probe_.has_value(),
                      features_.contains(Feature::kRepair));
    scheduler_.emplace(cluster_, end_time, features_, *injector_, probe_ ? &*probe_ : nullptr);
  }

  // The final reads expect each primary to stay.
  void stop_balancing() {
    for (Machine& machine : cluster_.get_machines()) {
      machine.get_startup_settings().health.balances_primaries = false;
      if (machine.is_running()) {
        machine.get_services().settings.health.balances_primaries = false;
      }
    }
  }

  Status wait_for_convergence() {
    log_info("healing the cluster");
    stop_balancing();
    injector_->heal_cluster();
    world_.run_for(kClientTimeout);
    Status status;
    const auto has_converged = [&] {
      injector_->heal_cluster();
      status = check_final_state();
      return static_cast<bool>(status);
    };
    world_.run_until(has_converged, kRecoveryTimeout, 500ms);
    return status;
  }

  Status check_final_state() {
    SLOTKV_RETURN_IF_ERROR(check_convergence(cluster_));
    if (features_.contains(Feature::kSlotGroup)) {
      SLOTKV_RETURN_IF_ERROR(check_common_owners(history_, history_.groups.front()));
    }
    for (const NodeReplacement& replacement : replacements_) {
      SLOTKV_RETURN_IF_ERROR(replacement.check_completion());
    }
    if (features_.contains(Feature::kRepair)) {
      SLOTKV_RETURN_IF_ERROR(check_repairs_finished(cluster_));
    }
    // The write of a client that has timed out could otherwise apply between two final reads.
    if (proxy_faults_ && proxy_faults_->get_proxy().has_unanswered_requests()) {
      return make_error("the proxy has unanswered requests");
    }
    if (cross_shard_workload_) {
      SLOTKV_RETURN_IF_ERROR(cross_shard_workload_->check_quiescence(
          /*allows_broken_transactions=*/injector_->count_forced_recoveries() > 0));
    }
    return injector_->check_forced_recoveries();
  }

  Coverage measure_coverage() const {
    Coverage coverage = measure_history_coverage(history_);
    for (const Machine& machine : cluster_.get_machines()) {
      coverage.repair_count +=
          machine.is_running() ? machine.get_services().statistics.repairs.completed_count : 0;
    }
    for (Host& host : cluster_.get_hosts()) {
      for (Server& server : host.get_shared_servers()) {
        coverage.servers += server.get_coverage();
      }
    }
    coverage.fault_count = scheduler_->count_faults();
    coverage.delivered_message_count = pubsub_client_ ? pubsub_client_->count_deliveries() : 0;
    coverage.delivered_job_count = queue_workload_ ? queue_workload_->count_deliveries() : 0;
    coverage.cross_shard_transaction_count =
        cross_shard_workload_ ? cross_shard_workload_->count_cross_shard_transactions() : 0;
    coverage.scan_count = scan_client_ ? scan_client_->count_iterations() : 0;
    coverage.replacement_count =
        std::ranges::count_if(replacements_, &NodeReplacement::has_replaced_node);
    coverage.forced_recovery_count = injector_->count_forced_recoveries();
    coverage.longest_single_fault_outage = probe_ ? probe_->get_longest_outage() : Duration{};
    if (features_.contains(Feature::kUpgrade)) {
      coverage.upgraded_shard_count =
          std::ranges::count_if(cluster_.get_shards(), [](const Shard& shard) {
            const Machine* primary = Cluster::find_primary(shard);
            return primary != nullptr &&
                   get_membership(*primary).format_version == kLatestFormatVersion;
          });
    }
    return coverage;
  }

  Cluster& cluster_;
  World& world_ = cluster_.get_world();
  Random& random_ = world_.get_random();
  FeatureSet features_;
  Durability durability_;
  History history_{.groups = create_groups(cluster_, features_)};

  std::optional<ProxyFaults> proxy_faults_;
  std::deque<DataClient> data_clients_;
  std::deque<ImportSource> import_sources_;
  std::optional<ScanClient> scan_client_;
  std::optional<PubSubClient> pubsub_client_;
  std::optional<QueueWorkload> queue_workload_;
  std::optional<CrossShardWorkload> cross_shard_workload_;
  std::optional<TrackingClient> tracking_client_;
  std::optional<ExpiryProbe> expiry_probe_;
  std::optional<Operator> operator_;
  std::deque<NodeReplacement> replacements_;
  size_t spare_count_ = 0;  // The empty machines of the first shards become spares.
  std::optional<LivenessProbe> probe_;
  std::optional<FaultInjector> injector_;
  std::optional<FaultScheduler> scheduler_;
};

}  // namespace

Coverage& Coverage::operator+=(const Coverage& other) {
  succeeded_operation_count += other.succeeded_operation_count;
  refused_operation_count += other.refused_operation_count;
  unknown_operation_count += other.unknown_operation_count;
  proxied_operation_count += other.proxied_operation_count;
  cross_shard_transaction_count += other.cross_shard_transaction_count;
  slot_handoff_count += other.slot_handoff_count;
  published_import_count += other.published_import_count;
  rolled_back_import_count += other.rolled_back_import_count;
  fault_count += other.fault_count;
  scan_count += other.scan_count;
  delivered_job_count += other.delivered_job_count;
  delivered_message_count += other.delivered_message_count;
  replacement_count += other.replacement_count;
  repair_count += other.repair_count;
  forced_recovery_count += other.forced_recovery_count;
  upgraded_shard_count += other.upgraded_shard_count;
  servers += other.servers;
  longest_single_fault_outage =
      std::max(longest_single_fault_outage, other.longest_single_fault_outage);
  return *this;
}

ScenarioResult run_scenario(uint64_t seed, const FeatureSelection& selection, bool prints_log) {
  Random random(seed);
  const FeatureSet features(selection, random);
  const ClusterOptions options = draw_cluster_options(random, features);
  Cluster cluster(options);
  if (prints_log) {
    logged_world = &cluster.get_world();
    set_log_handler(print_log_line);
    const ReplicationConfig& replication = options.settings.replication;
    log_info("shard_count={} fsync={} max_inflight_bytes={} max_backlog_bytes={} features={}",
             options.shard_count, options.settings.durability == Durability::kFsync,
             replication.max_inflight_bytes, replication.max_backlog_bytes,
             features.format_names());
  }
  ScenarioResult result = Scenario(cluster, features, options.settings.durability).run_phases();
  if (prints_log) {
    set_log_handler(nullptr);
  }
  return result;
}

}  // namespace slotkv::simulation
