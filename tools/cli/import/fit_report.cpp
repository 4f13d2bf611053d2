#include "cli/import/fit_report.h"

#include "cli/console.h"
#include "cli/import/local_database.h"
#include "cli/import/source_commands.h"
#include "cli/rebalance/slot_usage.h"

namespace slotkv::cli {
namespace {

// A server accepts this much input whatever its import budget.
constexpr uint64_t kMinInputLimitBytes = 2 * kMiB;

struct ShardDemand {
  uint64_t key_count = 0;
  uint64_t memory_bytes = 0;
  SlotSet largest_unit;
  uint64_t largest_unit_bytes = 0;
  uint64_t largest_request_bytes = 0;
};

// Builds each slot in the server's own data structures, since their size depends on the encodings.
Status measure_unit(const CommandSpool& spool, const SlotSet& unit, NodeCounters& moved_slots,
                    LocalDatabase& database, ShardDemand& demand) {
  uint64_t unit_bytes = 0;
  for (const Slot slot : unit.list_slots()) {
    SLOTKV_RETURN_IF_ERROR(spool.visit_commands(slot, [&](Arguments arguments) {
      demand.largest_request_bytes =
          std::max<uint64_t>(demand.largest_request_bytes, count_request_bytes(arguments));
      return database.execute_command(arguments);
    }));
    const KeyCounters counters = database.get_slot_counters(slot);
    database.clear_slots({{{slot, slot}}});
    demand.key_count += counters.key_count;
    unit_bytes += counters.memory_bytes + moved_slots[slot].memory_bytes;
  }
  demand.memory_bytes += unit_bytes;
  if (unit_bytes > demand.largest_unit_bytes) {
    demand.largest_unit = unit;
    demand.largest_unit_bytes = unit_bytes;
  }
  return {};
}

// The smallest member's limit applies to a shard.
Result<uint64_t> fetch_serving_limit(ClusterClient& cluster, ShardId shard_id) {
  std::optional<uint64_t> limit;
  SLOTKV_ASSIGN_OR_RETURN(const ShardRecord shard, copy_shard_record(cluster.get_map(), shard_id));
  for (const NodeRecord& node : shard.nodes) {
    const auto info = cluster.get_connections().run_command(node.address.get_client_endpoint(),
                                                            {"INFO", "memory"});
    const auto text =
        info ? client::find_info_field(info->text, "maxmemory_dataset") : std::nullopt;
    if (const std::optional<int64_t> byte_count = parse_int64(text.value_or(""))) {
      limit = std::min<uint64_t>(limit.value_or(UINT64_MAX), *byte_count);
    }
  }
  if (!limit) {
    return make_error("no node of shard {} answers INFO memory", abbreviate_id(shard_id));
  }
  return *limit;
}

// Returns whether `demand` fits.
Result<bool> report_shard_fit(ClusterClient& cluster, ShardId shard_id, const ShardDemand& demand) {
  SLOTKV_ASSIGN_OR_RETURN(const NodeState state, cluster.fetch_primary_state(shard_id));
  SLOTKV_ASSIGN_OR_RETURN(const uint64_t serving_bytes, fetch_serving_limit(cluster, shard_id));
  const uint64_t input_bytes = state.import_budget_bytes / 8;
  bool is_within_limits = true;
  const auto report_limit = [&](std::string_view subject, uint64_t byte_count, uint64_t limit_bytes,
                                std::string_view limit_name, std::string_view setting) {
    is_within_limits &= byte_count <= limit_bytes;
    print_line("  {}: {} of {} {}: {}", subject, format_byte_size(byte_count),
               format_byte_size(limit_bytes), limit_name,
               byte_count <= limit_bytes ? "fits" : format_text("does not fit, raise {}", setting));
  };
  print_line("Shard {} ({})", abbreviate_id(shard_id), format_address(state.address));
  report_limit(format_text("{} keys", demand.key_count), demand.memory_bytes,
               subtract_saturating(serving_bytes - serving_bytes / 10, state.memory_bytes),
               "available serving memory", "maxmemory");
  if (demand.memory_bytes > 0) {
    report_limit(format_text("largest {} ({})",
                             demand.largest_unit.count_slots() == 1 ? "slot" : "slot group",
                             sanitize_text(format_slot_set(demand.largest_unit))),
                 demand.largest_unit_bytes, state.import_budget_bytes - input_bytes,
                 "import budget for staging", "import-budget");
    report_limit("largest request", demand.largest_request_bytes,
                 std::max(input_bytes, kMinInputLimitBytes), "import budget for input",
                 "import-budget");
  }
  return is_within_limits;
}

}  // namespace

Status report_import_fit(ImportContext& context, ClusterClient& cluster,
                         const std::map<ShardId, SlotSet>& slots_by_owner, ShardId destination_id) {
  std::map<ShardId, ShardDemand> demands;
  const auto database = std::make_unique<LocalDatabase>();
  for (const auto& [owner_id, slots] : slots_by_owner) {
    const ShardId shard_id = destination_id ? destination_id : owner_id;
    NodeCounters moved_slots;
    if (shard_id != owner_id) {
      SLOTKV_ASSIGN_OR_RETURN(moved_slots, parse_slot_counters(cluster.run_on_primary(
                                               owner_id, make_slot_counters_command())));
    }
    for (const SlotSet& unit : context.list_job_units(slots)) {
      SLOTKV_RETURN_IF_ERROR(context.tasks.check_cancellation());
      SLOTKV_RETURN_IF_ERROR(
          measure_unit(context.spool, unit, moved_slots, *database, demands[shard_id]));
    }
  }
  ShardDemand total;
  size_t full_shard_count = 0;
  for (const auto& [shard_id, demand] : demands) {
    SLOTKV_ASSIGN_OR_RETURN(const bool is_within_limits,
                            report_shard_fit(cluster, shard_id, demand));
    full_shard_count += is_within_limits ? 0 : 1;
    total.key_count += demand.key_count;
    total.memory_bytes += demand.memory_bytes;
  }
  print_line(
      "Dry run: {} keys need {} on {} shards, and {} items are unsupported. Nothing was changed",
      total.key_count, format_byte_size(total.memory_bytes), demands.size(),
      context.counters.skipped_count.load());
  if (full_shard_count > 0) {
    return make_error("the import does not fit on {} of {} shards", full_shard_count,
                      demands.size());
  }
  return {};
}

}  // namespace slotkv::cli
