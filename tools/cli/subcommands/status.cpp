#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/cluster/health.h"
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

std::string_view describe_role(const NodeState* state) {
  return state == nullptr ? "unreachable" : get_role_name(state->role);
}

Json make_node_json(const NodeRecord& node, const NodeState* state) {
  Json json{{"id", format_identifier(node.id)},
            {"address", format_address(node.address)},
            {"peer_port", node.address.peer_port},
            {"role", describe_role(state)},
            {"is_voter", node.is_voter}};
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

void print_json(const ClusterSnapshot& snapshot, const std::vector<std::string>& problems) {
  Json json{{"cluster_id", format_identifier(snapshot.map.get_cluster_id())},
            {"is_healthy", problems.empty()},
            {"problems", problems},
            {"colocated_shard_count", inspect_placement(snapshot.map).colocated_shard_count}};
  for (const ShardRow& row : list_shard_rows(snapshot)) {
    json["shards"].push_back(make_shard_json(snapshot, row));
  }
  print_line("{}", json.dump(2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace));
}

std::string summarize_slots(const SlotSet& slots) {
  constexpr size_t kMaxListedRangeCount = 6;
  if (slots.is_empty()) {
    return "no slots";
  }
  return format_text("{} slots ({})", slots.count_slots(),
                     slots.ranges.size() > kMaxListedRangeCount
                         ? format_text("{} ranges", slots.ranges.size())
                         : format_slot_set(slots));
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

Status run_status(ClusterClient& cluster, bool is_json) {
  const ClusterSnapshot snapshot = fetch_snapshot(cluster);
  const std::vector<std::string> problems = find_problems(snapshot);
  if (is_json) {
    print_json(snapshot, problems);
    return {};
  }
  for (const ShardRow& row : list_shard_rows(snapshot)) {
    print_shard(snapshot, row);
  }
  print_health(snapshot, problems);
  return {};
}

}  // namespace slotkv::cli
