#include "simulation/scenario.h"

#include <cstdio>

#include "simulation/cluster_inspector.h"
#include "simulation/data_client.h"
#include "simulation/fault_injector.h"
#include "simulation/history_checker.h"
#include "simulation/import_source.h"
#include "simulation/operation_generator.h"
#include "simulation/operator.h"
#include "util/log.h"

namespace slotkv::simulation {
namespace {

constexpr Duration kFaultPhase = 8s;
constexpr Duration kRecoveryTimeout = 40s;
constexpr Duration kMaxClockSkew = 10ms;
constexpr Duration kClockTolerance = 150ms;
constexpr size_t kGroupCount = 3;
constexpr size_t kDataClientCount = 3;
constexpr size_t kImportSourceCount = 2;

const World* logged_world = nullptr;

void print_log_line(LogLevel /*level*/, std::string_view message) {
  const std::chrono::duration<double> elapsed = logged_world->get_elapsed();
  std::puts(
      format_text("{:10.6f} {:9} {}", elapsed.count(), logged_world->get_actor_name(), message)
          .c_str());
  std::fflush(stdout);
}

// Small limits make checkpoints, snapshots and backpressure frequent.
ClusterOptions draw_cluster_options(uint64_t seed) {
  Random random(seed);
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
  settings.transfer.max_unprepared_key_count = 1;
  settings.transfer.prepared_keys_per_iteration = 2;
  settings.transfer.import_grace = Milliseconds(draw_size(100, 4));
  settings.transfer.import_idle_timeout = 2s;
  settings.transfer.migration_timeout = Milliseconds(draw_size(500, 3));
  settings.memory.import_budget_bytes = draw_size(64 * kKiB, 8);
  return options;
}

std::vector<KeyGroup> create_groups(const Cluster& cluster) {
  std::vector<KeyGroup> groups;
  for (size_t index = 0; index < kGroupCount; ++index) {
    const size_t first =
        cluster.get_initial_slots(index % cluster.get_shards().size()).first.value + 10 * index;
    groups.push_back({index, {make_slot(first), make_slot(first + 1), make_slot(first + 5)}});
  }
  return groups;
}

// Reads every key back from the converged cluster.
class Auditor {
 public:
  Auditor(Cluster& cluster, History& history) : cluster_(cluster), history_(history) {}

  void audit_keys() {
    for (const KeyGroup& group : history_.groups) {
      history_.final_journals.push_back(run_read({"GET", group.make_journal_key()}).text);
      for (const Command& command : list_key_reads(group)) {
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
  Reply run_read(const Command& command) {
    Machine* owner = cluster_.find_owner(compute_slot(command[1]));
    Reply reply{client::ReplyType::kError, "no primary"};
    if (owner != nullptr) {
      BlockingClient& client =
          clients_.try_emplace(owner->get_index(), cluster_.get_world(), *owner).first->second;
      client.send_command(command);
      reply = client.receive_reply();
    }
    if (reply.is_error()) {
      cluster_.get_world().report_violation(
          format_text("the healed cluster cannot read {}: {}", command[1], reply.text));
    }
    return reply;
  }

  Cluster& cluster_;
  History& history_;
  std::map<size_t, BlockingClient> clients_;
};

Coverage measure_coverage(const History& history) {
  Coverage coverage;
  for (const Operation& operation : history.operations) {
    ++(operation.outcome == Outcome::kSucceeded ? coverage.succeeded_operation_count
       : operation.outcome == Outcome::kRefused ? coverage.refused_operation_count
                                                : coverage.unknown_operation_count);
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

}  // namespace

Coverage& Coverage::operator+=(const Coverage& other) {
  succeeded_operation_count += other.succeeded_operation_count;
  refused_operation_count += other.refused_operation_count;
  unknown_operation_count += other.unknown_operation_count;
  slot_handoff_count += other.slot_handoff_count;
  published_import_count += other.published_import_count;
  rolled_back_import_count += other.rolled_back_import_count;
  fault_count += other.fault_count;
  return *this;
}

ScenarioResult run_scenario(uint64_t seed, bool prints_log) {
  const ClusterOptions options = draw_cluster_options(seed);
  Cluster cluster(options);
  World& world = cluster.get_world();
  if (prints_log) {
    logged_world = &world;
    set_log_handler(print_log_line);
    log_info("shard_count={} fsync={}", options.shard_count,
             options.settings.durability == Durability::kFsync);
  }
  for (Machine& machine : cluster.get_machines()) {
    machine.set_wall_clock_error(world.draw_duration(-kMaxClockSkew, kMaxClockSkew));
  }

  History history{.groups = create_groups(cluster)};
  observe_cluster(cluster, history);
  const Duration end_time = world.get_elapsed() + kFaultPhase;
  std::deque<DataClient> data_clients;
  const bool is_read_mostly = world.get_random().draw_boolean(0.15);
  for (size_t index = 0; index < kDataClientCount; ++index) {
    data_clients.emplace_back(cluster, end_time, history, index,
                              !is_read_mostly ? WritePattern::kContinuous
                              : index == 0    ? WritePattern::kIntermittent
                                              : WritePattern::kNone);
  }
  std::deque<ImportSource> import_sources;
  for (uint64_t count = world.get_random().draw_below(kImportSourceCount + 1); count > 0; --count) {
    import_sources.emplace_back(cluster, end_time, history);
  }
  Operator cluster_operator(cluster, end_time, history.groups);
  FaultInjector fault_injector(cluster, end_time, options.settings.durability);

  world.run_for(kFaultPhase);
  log_info("healing the cluster");
  fault_injector.heal_cluster();
  world.run_for(kClientTimeout);
  Status convergence;
  const auto has_converged = [&] {
    fault_injector.heal_cluster();
    cluster_operator.cancel_manual_moves();
    convergence = check_convergence(cluster);
    return static_cast<bool>(convergence);
  };
  if (world.run_until(has_converged, kRecoveryTimeout, 500ms)) {
    Auditor(cluster, history).audit_keys();
  } else {
    world.report_violation("the cluster does not recover: " + convergence.get_error().message);
  }

  ScenarioResult result{world.get_violations(), measure_coverage(history),
                        world.get_trace_digest()};
  result.coverage.fault_count = fault_injector.count_faults();
  if (result.violations.empty()) {
    result.violations = check_history(history, kClockTolerance);
  }
  if (prints_log) {
    set_log_handler(nullptr);
  }
  return result;
}

}  // namespace slotkv::simulation
