#include "cli/cluster/shard_query.h"

#include <algorithm>

#include "cli/concurrency.h"
#include "util/features.h"
#include "util/serialization.h"

namespace slotkv::cli {
namespace {

// A primary of version 0.3.0 has no CLUSTER SLOTREPORT. It runs its own recovery procedure, and
// takes no part in a plan, which is safe while it has no migration.
Result<SlotReport> derive_report(ClusterClient& cluster, const NodeState& primary) {
  if (primary.has_running_job || primary.awaits_plan) {
    return make_error(
        "{} has a transfer or an unfinished recovery, and format_version={}; upgrade it if that "
        "does not end",
        format_address(primary.address), primary.format_version);
  }
  const Endpoint endpoint = primary.address.get_client_endpoint();
  SLOTKV_RETURN_IF_ERROR(cluster.get_connections().run_command(endpoint, {"DBSIZE"}));
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                          cluster.get_connections().run_command(endpoint, {"CLUSTER", "GETMAP"}));
  ClusterMap map;
  SLOTKV_RETURN_IF_ERROR(map.merge_encoded(reply.text));
  SlotReport report{.shard_id = primary.shard_id};
  for (const Slot slot : primary.owned_slots.list_slots()) {
    append_assignment(report.assignments, slot, {map.get_assignment(slot).epoch, primary.shard_id});
  }
  return report;
}

Result<SlotReport> find_primary_report(ClusterClient& cluster, ShardState& shard) {
  Result<SlotReport> report =
      Error{shard.members.running_members.empty() ? "no member answers" : "no primary answers"};
  for (const NodeState& member : shard.members.running_members) {
    if (member.role == NodeRole::kPrimary && member.is_serving()) {
      shard.primary = member;
      if (report = fetch_report(cluster, member); report) {
        break;
      }
    } else if (!member.reason.empty()) {
      report = make_error("{}: {}", format_address(member.address), member.reason);
    }
  }
  return report;
}

// The primary can be a member that was stopped or had no identity at the first query.
void add_joined_members(ClusterClient& cluster, ShardState& shard) {
  std::vector<NodeState>& members = shard.members.running_members;
  if (std::ranges::none_of(members, &NodeState::has_primary) ||
      std::ranges::count(members, NodeRole::kPrimary, &NodeState::role) > 0) {
    return;
  }
  for (const NodeState& state : query_members(cluster, shard.record).running_members) {
    if (std::ranges::count(members, state.id, &NodeState::id) == 0) {
      members.push_back(state);
    }
  }
}

}  // namespace

Result<SlotReport> fetch_report(ClusterClient& cluster, const NodeState& primary) {
  if (!kRecoveryPlansFeature.is_enabled(primary.format_version)) {
    return derive_report(cluster, primary);
  }
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                          cluster.get_connections().run_command(
                              primary.address.get_client_endpoint(), {"CLUSTER", "SLOTREPORT"}));
  std::optional<SlotReport> report = decode_value<SlotReport>(reply.text);
  if (!report || report->shard_id != primary.shard_id) {
    return make_error("{} has sent no slot report of shard {}", format_address(primary.address),
                      abbreviate_id(primary.shard_id));
  }
  return *std::move(report);
}

void query_new_shards(ClusterClient& cluster, ShardStates& shards) {
  const ClusterMap& map = cluster.get_map();
  std::erase_if(shards, [&](const auto& entry) { return map.find_shard(entry.first) == nullptr; });
  ShardStates new_shards;
  for (const auto& [id, record] : map.get_shards()) {
    if (const auto shard = shards.find(id); shard != shards.end()) {
      shard->second.record = record;
    } else {
      new_shards.emplace(id, ShardState{record, MemberStates{}});
    }
  }
  std::ignore = visit_shards(new_shards, [&](ShardState& shard) {
    shard.members = query_members(cluster, shard.record);
    shard.report = find_primary_report(cluster, shard);
    return Status();
  });
  shards.merge(new_shards);
}

void refresh_shard(ClusterClient& cluster, ShardState& shard) {
  if (shard.members.running_members.empty()) {
    shard.members = query_members(cluster, shard.record);
  } else {
    for (NodeState& member : shard.members.running_members) {
      Result<NodeState> state = cluster.fetch_node_state(member.address.get_client_endpoint());
      if (state && state->id == member.id) {
        member = *std::move(state);
      } else {
        member.role = NodeRole::kUnavailable;
        member.reason = state ? "another node has its address" : state.get_error().message;
      }
    }
    add_joined_members(cluster, shard);
  }
  shard.report = find_primary_report(cluster, shard);
}

Status visit_shards(ShardStates& shards, const std::function<Status(ShardState&)>& visitor) {
  std::vector<ShardState*> states;
  for (auto& [id, shard] : shards) {
    states.push_back(&shard);
  }
  std::vector<Status> statuses(states.size());
  run_concurrently(states.size(), [&](size_t index) { statuses[index] = visitor(*states[index]); });
  for (const Status& status : statuses) {
    SLOTKV_RETURN_IF_ERROR(status);
  }
  return {};
}

}  // namespace slotkv::cli
