#include "cli/cluster/slot_plan.h"

#include <set>

#include "cli/console.h"
#include "cli/retry.h"
#include "util/features.h"
#include "util/serialization.h"

namespace slotkv::cli {
namespace {

// A shard without a report may be electing a primary, so the first plans wait for it.
constexpr Duration kReportTimeout = 5s;

// A primary's map can list a shard that has taken slots and that no other map lists yet.
std::vector<SlotReport> fetch_reports(ClusterClient& cluster, ShardStates& shards) {
  std::ignore = visit_shards(shards, [&](ShardState& shard) {
    refresh_shard(cluster, shard);
    return Status();
  });
  std::set<std::string> map_digests;
  for (const auto& [id, shard] : shards) {
    if (shard.report && map_digests.insert(shard.primary.map_digest).second) {
      std::ignore = cluster.fetch_map(shard.primary.address.get_client_endpoint());
    }
  }
  query_new_shards(cluster, shards);
  std::vector<SlotReport> reports;
  for (const auto& [id, shard] : shards) {
    if (shard.report) {
      reports.push_back(*shard.report);
    }
  }
  return reports;
}

std::string_view describe_action(SlotAction action) {
  switch (action) {
    case SlotAction::kNone:
      return "has taken over";
    case SlotAction::kRaiseEpoch:
      return "keeps";
    case SlotAction::kActivateCopy:
      return "serves its retained or prepared copy of";
    case SlotAction::kActivateEmpty:
      return "serves empty";
  }
  return {};
}

std::string describe_plan(const RecoveryPlan& plan) {
  std::string text;
  for (const SlotDecision& decision : plan.decisions) {
    text += format_text("\n  Shard {} {} slots {}{}.", abbreviate_id(decision.assignment.owner),
                        describe_action(decision.action), format_slot_set(decision.slots),
                        decision.may_be_outdated
                            ? ", and may lack writes from during or after their migration"
                            : "");
  }
  for (const ShardId id : plan.skipped_ids) {
    text += format_text("\n  Shard {} is skipped.", abbreviate_id(id));
  }
  return text;
}

Status commit_plan(ClusterClient& cluster, ShardStates& shards, const RecoveryPlan& plan) {
  const std::string encoded_plan = encode_value(plan);
  const auto run_round =
      [&](const std::function<client::Command(const SlotReport&)>& make_command) {
        return visit_shards(shards, [&](const ShardState& shard) -> Status {
          if (shard.report && plan.involves_shard(*shard.report) &&
              kRecoveryPlansFeature.is_enabled(shard.primary.format_version)) {
            SLOTKV_RETURN_IF_ERROR(cluster.get_connections().run_command(
                shard.primary.address.get_client_endpoint(), make_command(*shard.report)));
          }
          return {};
        });
      };
  SLOTKV_RETURN_IF_ERROR(run_round([&](const SlotReport& report) -> client::Command {
    return {"CLUSTER", "PREPAREPLAN", encoded_plan, compute_report_digest(report, plan)};
  }));
  return run_round([&](const SlotReport&) -> client::Command {
    return {"CLUSTER", "COMMITPLAN", encoded_plan};
  });
}

}  // namespace

Result<RecoveryPlan> run_slot_plan(ClusterClient& cluster, ShardStates& shards,
                                   const SlotPlanOptions& options) {
  const MonotonicTime report_deadline =
      read_monotonic_clock() + std::min(kReportTimeout, cluster.get_timeout() / 2);
  RecoveryPlan plan;
  std::string printed_text;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&]() -> Status {
    const std::vector<SlotReport> reports = fetch_reports(cluster, shards);
    if (reports.empty()) {
      return make_error("no shard has a primary: {}",
                        shards.begin()->second.report.get_error().message);
    }
    const SlotSet previous_lost_slots = plan.lost_slots;
    plan = plan_recovery(cluster.get_map(), reports, options.accepts_data_loss);
    // Reports from different instants can miss a slot that is migrating.
    if (!plan.lost_slots.is_empty() && plan.lost_slots != previous_lost_slots) {
      return make_error("no shard has reported slots {}", format_slot_set(plan.lost_slots));
    }
    if (!plan.skipped_ids.empty() && !plan.is_empty()) {
      if (read_monotonic_clock() < report_deadline) {
        return make_error("shard {} has no primary", abbreviate_id(plan.skipped_ids.front()));
      }
      if (!options.skips_other_shards) {
        return {};
      }
    }
    if (plan.is_empty()) {
      return {};
    }
    if (const std::string text = describe_plan(plan); std::exchange(printed_text, text) != text) {
      print_line("Slot plan:{}", text);
    }
    return options.is_dry_run ? Status() : commit_plan(cluster, shards, plan);
  }));
  return plan;
}

Status handle_retained_copies(ClusterClient& cluster, ShardStates& shards, bool drops_copies) {
  return visit_shards(shards, [&](const ShardState& shard) -> Status {
    for (const SlotCopy& copy : shard.report ? shard.report->copies : std::vector<SlotCopy>()) {
      if (copy.peer_id) {
        continue;
      }
      if (drops_copies) {
        SLOTKV_RETURN_IF_ERROR(cluster.get_connections().run_command(
            shard.primary.address.get_client_endpoint(),
            {"CLUSTER", "DROPRETAINED", std::to_string(copy.number)}));
      }
      print_line("Shard {} {} an unserved copy of slots {}{}.", abbreviate_id(shard.record.id),
                 drops_copies ? "has dropped" : "retains", format_slot_set(copy.slots),
                 drops_copies ? "" : ", which 'slotkv cluster recover --drop-retained' deletes");
    }
    return {};
  });
}

}  // namespace slotkv::cli
