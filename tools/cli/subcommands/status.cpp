#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/cluster/cluster_summary.h"
#include "cli/cluster/health.h"
#include "cli/cluster/status_report.h"
#include "cli/console.h"
#include "cli/subcommands/subcommands.h"
#include "util/byte_size.h"

namespace slotkv::cli {
namespace {

using Json = nlohmann::ordered_json;

struct ShardRow {
  const ShardRecord* record = nullptr;
  SlotSet slots;
  const NodeState* primary = nullptr;  // Null if it did not answer.
};

// Ordered by first slot. Shards without slots come last.
std::vector<ShardRow> list_shard_rows(const ClusterSnapshot& snapshot) {
  std::map<ShardId, SlotSet> slots_by_owner = snapshot.map.group_slots_by_owner();
  std::vector<ShardRow> rows;
  for (const auto& [id, shard] : snapshot.map.get_shards()) {
    rows.push_back({&shard, slots_by_owner[id], snapshot.find_state(shard.primary_id)});
  }
  std::ranges::sort(rows, {}, [](const ShardRow& row) {
    return std::pair(row.slots.is_empty() ? kSlotCount : row.slots.ranges.front().first.value,
                     row.record->id);
  });
  return rows;
}

Json make_node_json(const NodeRecord& node, const NodeState* state) {
  Json json{{"id", format_identifier(node.id)},
            {"address", format_address(node.address)},
            {"peer_port", node.address.peer_port},
            {"role", describe_role(state)},
            {"is_voter", node.is_voter},
            {"host", node.get_host()},
            {"zone", node.get_zone()},
            {"is_slow", node.is_slow},
            {"is_draining", node.profile.is_draining}};
  if (state != nullptr) {
    json["reason"] = state->reason;
    json["term"] = state->term;
    json["commit_index"] = state->commit_index;
  }
  return json;
}

Json make_shard_json(const ClusterSnapshot& snapshot, const ShardRow& row) {
  Json json{{"id", format_identifier(row.record->id)},
            {"primary", format_address(row.record->get_primary().address)},
            {"slot_count", row.slots.count_slots()},
            {"slots", format_slot_set(row.slots)}};
  if (row.primary != nullptr) {
    json["reserved_slots"] = format_slot_set(row.primary->reserved_slots);
    json["migrating_slot_count"] = row.primary->migrating_slot_count;
    json["importing_slot_count"] = row.primary->importing_slot_count;
    json["key_count"] = row.primary->key_count;
    json["memory_bytes"] = row.primary->memory_bytes;
  }
  for (const NodeRecord& node : row.record->nodes) {
    json["nodes"].push_back(make_node_json(node, snapshot.find_state(node.id)));
  }
  return json;
}

Json make_counts_json(Json json, const NodeCounts& counts) {
  json.update({{"state", counts.describe_state()},
               {"node_count", counts.node_count},
               {"in_sync_count", counts.in_sync_count},
               {"primary_count", counts.primary_count},
               {"spare_count", counts.spare_count}});
  return json;
}

Json make_summary_json(const ClusterSummary& summary) {
  Json json{{"stopped_shard_count", summary.stopped_shard_ids.size()},
            {"degraded_shard_count", summary.degraded_shard_ids.size()},
            {"repair_count", summary.repairs.size()},
            {"spare_count", summary.totals.spare_count},
            {"zones", Json::array()}};
  for (const auto& [zone, counts] : summary.zones) {
    json["zones"].push_back(make_counts_json({{"zone", zone}}, counts));
  }
  for (const auto& [location, counts] : summary.hosts) {
    json["hosts"].push_back(
        make_counts_json({{"host", location.host}, {"zone", location.zone}}, counts));
  }
  return json;
}

void print_json(const ClusterSnapshot& snapshot, const std::vector<std::string>& problems) {
  const PlacementReport placement = inspect_placement(snapshot.map);
  Json json{{"cluster_id", format_identifier(snapshot.map.get_cluster_id())},
            {"is_healthy", problems.empty()},
            {"problems", problems},
            {"colocated_shard_count", placement.colocated_shard_count},
            {"zone_unsafe_shard_count", placement.zone_unsafe_shard_count}};
  json.update(make_summary_json(summarize_cluster(snapshot)));
  for (const ShardRow& row : list_shard_rows(snapshot)) {
    json["shards"].push_back(make_shard_json(snapshot, row));
  }
  print_line("{}", json.dump(2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace));
}

std::string summarize_data(const NodeState& primary) {
  std::string text =
      format_text(", {} keys, {}", primary.key_count, format_byte_size(primary.memory_bytes));
  if (!primary.reserved_slots.is_empty()) {
    text += format_text(", {} reserved", summarize_slots(primary.reserved_slots));
  }
  if (primary.migrating_slot_count + primary.importing_slot_count > 0) {
    text += format_text(", {} migrating, {} importing", primary.migrating_slot_count,
                        primary.importing_slot_count);
  }
  return text;
}

void print_shard(const ClusterSnapshot& snapshot, const ShardRow& row) {
  print_line("Shard {}: {}{}", abbreviate_id(row.record->id), summarize_slots(row.slots),
             row.primary == nullptr ? "" : summarize_data(*row.primary));
  for (const NodeRecord& node : row.record->nodes) {
    const NodeState* state = snapshot.find_state(node.id);
    std::string details(describe_role(state));
    if (state != nullptr) {
      details = format_text("{:<12} term {}, commit index {}{}{}", details, state->term,
                            state->commit_index, state->reason.empty() ? "" : ": ", state->reason);
    }
    print_line("  {}  {:<21} {}{}", abbreviate_id(node.id), format_address(node.address), details,
               node.is_voter ? "" : " (learner)");
  }
}

}  // namespace

Status run_status(ClusterClient& cluster, bool is_json, bool is_verbose) {
  ClusterSnapshot snapshot = fetch_snapshot(cluster);
  snapshot.running_spares = fetch_running_spares(cluster);
  std::vector<std::string> problems = find_problems(snapshot);
  std::ranges::move(inspect_placement(snapshot.map).problems, std::back_inserter(problems));
  if (is_json) {
    print_json(snapshot, problems);
    return {};
  }
  print_lines(format_summary(snapshot, is_verbose));
  if (is_verbose || snapshot.map.get_shards().size() <= kMaxListedCount) {
    for (const ShardRow& row : list_shard_rows(snapshot)) {
      print_shard(snapshot, row);
    }
  } else {
    print_line("--verbose lists the shards and their nodes.");
  }
  print_lines(format_health(snapshot, problems, is_verbose));
  return {};
}

}  // namespace slotkv::cli
