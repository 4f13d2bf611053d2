#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/cluster/slot_groups.h"
#include "cli/console.h"
#include "cli/rebalance/migration_runner.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {
namespace {

Status check_no_conflict(const std::vector<OwnedSlotGroup>& groups, const SlotGroup& group) {
  return check_new_group(std::vector<SlotGroup>(groups.begin(), groups.end()), group);
}

// Moves the slots of `group` to one shard, and returns that shard.
Result<ShardId> gather_slots(ClusterClient& cluster, const SlotGroup& group,
                             ShardId preferred_owner) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<OwnedSlotGroup> groups, fetch_slot_groups(cluster));
  SLOTKV_RETURN_IF_ERROR(check_no_conflict(groups, group));
  SLOTKV_ASSIGN_OR_RETURN(
      const RebalanceInput input,
      measure_slot_usage(cluster, BalanceMetric::kSlots, /*sample_duration=*/{}, group.slots));
  SLOTKV_ASSIGN_OR_RETURN(const GatheringPlan plan,
                          plan_gathering(input, group.slots, preferred_owner));
  SLOTKV_RETURN_IF_ERROR(run_migrations(cluster, plan.jobs));
  return plan.owner;
}

Status store_group(ClusterClient& cluster, ShardId owner, const SlotGroup& group) {
  client::Command command{"CLUSTER", "ADDGROUP", group.name};
  append_slot_ranges(command, group.slots);
  SLOTKV_RETURN_IF_ERROR(cluster.run_on_primary(owner, command));
  return {};
}

// Returns whether any group satisfied `predicate`.
Result<bool> remove_groups(ClusterClient& cluster,
                           const std::function<bool(const SlotGroup&)>& predicate) {
  bool has_found_group = false;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&]() -> Status {
    SLOTKV_ASSIGN_OR_RETURN(std::vector<OwnedSlotGroup> groups, fetch_slot_groups(cluster));
    std::erase_if(groups, std::not_fn(predicate));
    for (const OwnedSlotGroup& group : groups) {
      has_found_group = true;
      SLOTKV_ASSIGN_OR_RETURN(
          const client::Reply reply,
          cluster.run_on_primary(group.owner, {"CLUSTER", "REMOVEGROUP", group.name}));
      if (reply.integer == 0) {
        return make_error("slot group '{}' has left shard {}", group.name,
                          abbreviate_id(group.owner));
      }
    }
    return {};
  }));
  return has_found_group;
}

void print_groups_as_json(const std::vector<OwnedSlotGroup>& groups) {
  auto json = nlohmann::ordered_json::array();
  for (const OwnedSlotGroup& group : groups) {
    json.push_back({{"name", group.name},
                    {"shard", format_identifier(group.owner)},
                    {"slots", format_slot_set(group.slots)}});
  }
  print_line("{}",
             json.dump(2, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace));
}

}  // namespace

Status run_group_add(ClusterClient& cluster, const SlotGroup& group, ShardId preferred_owner) {
  // Until the group is stored, another migration can take one of its slots away again.
  Result<ShardId> owner;
  const auto check_gathered = [&] { return owner ? Status() : owner.get_error(); };
  const auto gather_and_store = [&] {
    owner = gather_slots(cluster, group, preferred_owner);
    return owner ? store_group(cluster, *owner, group) : owner.get_error();
  };
  SLOTKV_RETURN_IF_ERROR(
      retry_until_success(cluster.get_timeout(), gather_and_store, check_gathered));

  // A shard knows only its own names. Of two concurrent commands, at least one sees the other here.
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<OwnedSlotGroup> groups, fetch_slot_groups(cluster));
  if (Status status = check_no_conflict(groups, group); !status) {
    SLOTKV_RETURN_IF_ERROR(
        remove_groups(cluster, [&](const SlotGroup& other) { return other == group; }));
    return status;
  }
  print_line("Slot group '{}' has slots {} on shard {}.", group.name, format_slot_set(group.slots),
             abbreviate_id(*owner));
  return {};
}

Status run_group_list(ClusterClient& cluster, bool is_json) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<OwnedSlotGroup> groups, fetch_slot_groups(cluster));
  if (is_json) {
    print_groups_as_json(groups);
    return {};
  }
  print_line("{:<24} {:<9} {}", "Name", "Shard", "Slots");
  for (const OwnedSlotGroup& group : groups) {
    print_line("{:<24} {:<9} {}", group.name, abbreviate_id(group.owner),
               format_slot_set(group.slots));
  }
  return {};
}

Status run_group_remove(ClusterClient& cluster, const std::string& name) {
  const auto has_name = [&](const SlotGroup& group) { return group.name == name; };
  SLOTKV_ASSIGN_OR_RETURN(const bool has_found_group, remove_groups(cluster, has_name));
  print_line("Slot group '{}' {}.", sanitize_text(name),
             has_found_group ? "is removed" : "does not exist");
  return {};
}

}  // namespace slotkv::cli
