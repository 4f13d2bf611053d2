#include <algorithm>

#include "cli/console.h"
#include "cli/rebalance/migration_runner.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"
#include "util/byte_size.h"

namespace slotkv::cli {
namespace {

// Memory and load fluctuate, and an exact balance would move slots in every run.
double get_default_tolerance_percent(BalanceMetric metric) {
  return metric == BalanceMetric::kSlots ? 0 : 5;
}

Status check_disjoint(const std::vector<SlotSet>& groups) {
  SlotSet grouped_slots;
  for (const SlotSet& group : groups) {
    if (grouped_slots.overlaps(group)) {
      return make_error("--keep-together {} overlaps an earlier group", format_slot_set(group));
    }
    for (const SlotRange range : group.ranges) {
      grouped_slots.insert_range(range);
    }
  }
  return {};
}

Status check_movable(const RebalanceInput& input, ShardId drained_shard_id) {
  for (size_t index = 0; index < kSlotCount; ++index) {
    const auto has_slot = [&](const SlotSet& group) { return group.contains(make_slot(index)); };
    if (const SlotUsage& usage = input.slots[index];
        usage.is_pinned &&
        (usage.owner == drained_shard_id || std::ranges::any_of(input.groups, has_slot))) {
      return make_error("slot {} of shard {} is reserved, and cannot move until an import commits",
                        index, abbreviate_id(usage.owner));
    }
  }
  return {};
}

Result<RebalanceInput> prepare_input(ClusterClient& cluster, const RebalanceOptions& options,
                                     ShardId drained_shard_id) {
  SLOTKV_RETURN_IF_ERROR(check_disjoint(options.groups));
  Result<RebalanceInput> input;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(check_no_running_migrations(cluster));
    input = measure_slot_usage(cluster, options.metric, options.sample_duration);
    return input ? Status() : input.get_error();
  }));
  std::erase(input->shard_ids, drained_shard_id);
  if (input->shard_ids.empty()) {
    return make_error("shard {} is the only shard of the cluster", abbreviate_id(drained_shard_id));
  }
  input->groups = options.groups;
  input->tolerance =
      options.tolerance_percent.value_or(get_default_tolerance_percent(options.metric)) / 100;
  SLOTKV_RETURN_IF_ERROR(check_movable(*input, drained_shard_id));
  return input;
}

std::string format_weight(BalanceMetric metric, uint64_t weight) {
  if (metric == BalanceMetric::kMemory) {
    return format_byte_size(weight);
  }
  return format_text("{} {}", weight, metric == BalanceMetric::kSlots ? "slots" : "accesses/s");
}

void print_plan(const ClusterMap& map, const RebalanceOptions& options, const RebalanceInput& input,
                const std::vector<MigrationJob>& jobs) {
  const std::map<ShardId, uint64_t> planned_weights = compute_shard_weights(input, jobs);
  print_line("{:<9} {:<21} {:>20} {:>20}", "Shard", "Primary", "Before", "After");
  for (const auto& [id, weight] : compute_shard_weights(input, /*jobs=*/{})) {
    print_line("{:<9} {:<21} {:>20} {:>20}", abbreviate_id(id),
               format_address(map.find_shard(id)->get_primary().address),
               format_weight(options.metric, weight),
               format_weight(options.metric, planned_weights.at(id)));
  }
  size_t slot_count = 0;
  uint64_t memory_bytes = 0;
  for (const MigrationJob& job : jobs) {
    slot_count += job.slots.count_slots();
    memory_bytes += job.memory_bytes;
    if (options.is_dry_run) {
      print_line("{} -> {} {:>8}  {}", abbreviate_id(job.source_id), abbreviate_id(job.target_id),
                 format_byte_size(job.memory_bytes), format_slot_set(job.slots));
    }
  }
  print_line("Plan: move {} slots ({}) in {} jobs.", slot_count, format_byte_size(memory_bytes),
             jobs.size());
}

}  // namespace

Status run_rebalance(ClusterClient& cluster, const RebalanceOptions& options,
                     ShardId drained_shard_id) {
  SLOTKV_ASSIGN_OR_RETURN(const RebalanceInput input,
                          prepare_input(cluster, options, drained_shard_id));
  const std::vector<MigrationJob> jobs = plan_rebalance(input);
  print_plan(cluster.get_map(), options, input, jobs);
  return options.is_dry_run ? Status() : run_migrations(cluster, jobs);
}

}  // namespace slotkv::cli
