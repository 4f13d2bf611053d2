#include <algorithm>

#include "cli/cluster/slot_groups.h"
#include "cli/console.h"
#include "cli/rebalance/migration_runner.h"
#include "cli/subcommands/subcommands.h"
#include "util/byte_size.h"
#include "util/slot_filter.h"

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

Status check_not_reserved(const RebalanceInput& input, const SlotSet& slots) {
  for (const Slot slot : slots.list_slots()) {
    if (const SlotUsage& usage = input.slots[slot.value]; usage.is_pinned) {
      return make_error("slot {} of shard {} is reserved, and cannot move until an import commits",
                        slot.value, abbreviate_id(usage.owner));
    }
  }
  return {};
}

// Pins a group that cannot move, or fails if it `must_move`.
Status add_stored_group(const SlotGroup& group, bool must_move, RebalanceInput& input) {
  input.groups.push_back(group.slots);
  Status status = check_group_fits(input, group);
  if (must_move) {
    return status ? check_not_reserved(input, group.slots) : status;
  }
  if (!status) {
    print_warning("{}", status.get_error().message);
    input.slots[group.slots.ranges.front().first.value].is_pinned = true;
  }
  return {};
}

Result<RebalanceInput> prepare_input(ClusterClient& cluster, const RebalanceOptions& options,
                                     ShardId drained_shard_id) {
  SLOTKV_RETURN_IF_ERROR(check_disjoint(options.groups));
  SLOTKV_ASSIGN_OR_RETURN(
      RebalanceInput input,
      measure_slot_usage(cluster, options.metric, options.sample_duration, {{kAllSlots}}));
  // Another retiring shard takes no slots, and its own removal moves those that it has.
  const std::set<ShardId> retiring_ids = fetch_retiring_shards(cluster);
  for (SlotUsage& usage : input.slots) {
    usage.is_pinned |= usage.owner != drained_shard_id && retiring_ids.contains(usage.owner);
  }
  std::erase_if(input.shard_ids,
                [&](ShardId id) { return id == drained_shard_id || retiring_ids.contains(id); });
  if (input.shard_ids.empty()) {
    return drained_shard_id ? make_error("shard {} is the only shard that is not being removed",
                                         abbreviate_id(drained_shard_id))
                            : make_error("every shard is being removed");
  }
  input.groups = options.groups;
  input.isolates_hot_slots = options.metric == BalanceMetric::kLoad;
  input.tolerance =
      options.tolerance_percent.value_or(get_default_tolerance_percent(options.metric)) / 100;

  SlotSet required_slots = filter_all_slots(
      [&](Slot slot) { return input.slots[slot.value].owner == drained_shard_id; });
  for (const SlotSet& slots : options.groups) {
    required_slots.insert_set(slots);
  }
  SLOTKV_RETURN_IF_ERROR(check_not_reserved(input, required_slots));
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<OwnedSlotGroup> groups, fetch_slot_groups(cluster));
  for (const SlotGroup& group : groups) {
    SLOTKV_RETURN_IF_ERROR(add_stored_group(group, group.slots.overlaps(required_slots), input));
  }
  return input;
}

std::string format_weight(BalanceMetric metric, uint64_t weight) {
  if (metric == BalanceMetric::kMemory) {
    return format_byte_size(weight);
  }
  return format_text("{} {}", weight, metric == BalanceMetric::kSlots ? "slots" : "accesses/s");
}

Status print_plan(const ClusterMap& map, const RebalanceOptions& options,
                  const RebalanceInput& input, const std::vector<MigrationJob>& jobs) {
  const std::map<ShardId, uint64_t> planned_weights = compute_shard_weights(input, jobs);
  print_line("{:<9} {:<21} {:>20} {:>20}", "Shard", "Primary", "Before", "After");
  for (const auto& [id, weight] : compute_shard_weights(input, /*jobs=*/{})) {
    SLOTKV_ASSIGN_OR_RETURN(const ShardRecord shard, copy_shard_record(map, id));
    print_line("{:<9} {:<21} {:>20} {:>20}", abbreviate_id(id),
               format_address(shard.get_primary().address), format_weight(options.metric, weight),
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
  return {};
}

}  // namespace

Status run_rebalance(ClusterClient& cluster, const RebalanceOptions& options,
                     ShardId drained_shard_id) {
  SLOTKV_ASSIGN_OR_RETURN(const RebalanceInput input,
                          prepare_input(cluster, options, drained_shard_id));
  const std::vector<MigrationJob> jobs = plan_rebalance(input);
  SLOTKV_RETURN_IF_ERROR(print_plan(cluster.get_map(), options, input, jobs));
  return options.is_dry_run ? Status() : run_migrations(cluster, jobs);
}

}  // namespace slotkv::cli
