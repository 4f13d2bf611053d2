#include "placement/recovery_planner.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "util/serialization.h"
#include "util/sha1.h"
#include "util/slot_filter.h"

namespace slotkv {
namespace {

// Each recovery epoch raises a plan's slot epoch by this much more, so it exceeds those of earlier
// plans and handoffs that no surviving node has heard of. `shard recreate` uses a larger step.
constexpr uint64_t kEpochStepPerRecovery = uint64_t{1} << 28;

// A current shard's log has no end: it contains every copy that was taken from it.
constexpr OwnerPosition kCurrentPosition{UINT64_MAX, UINT64_MAX};

// One copy of one slot. The first two fields are its version, and the others only break ties.
struct Candidate {
  SlotEpoch epoch;
  OwnerPosition position;
  CopyOrigin origin = CopyOrigin::kActivated;
  SlotEpoch handoff_epoch;
  ShardId holder;
  uint64_t number = 0;
  SlotAction action = SlotAction::kNone;  // That serves this copy.

  friend auto operator<=>(const Candidate&, const Candidate&) = default;
};

const SlotReport* find_report(std::span<const SlotReport> reports, ShardId id) {
  const auto report = std::ranges::find(reports, id, &SlotReport::shard_id);
  return report == reports.end() ? nullptr : &*report;
}

SlotAssignment find_assignment(std::span<const AssignedRange> ranges, Slot slot) {
  const auto range = std::ranges::partition_point(
      ranges, [slot](const AssignedRange& other) { return other.slots.last < slot; });
  return range != ranges.end() && range->slots.first <= slot ? range->assignment : SlotAssignment{};
}

// `mapped` can be newer than the reports, so it is ignored while a current shard migrates `slot`.
SlotAssignment find_latest_assignment(Slot slot, SlotAssignment mapped,
                                      std::span<const SlotReport> reports) {
  SlotAssignment latest;
  for (const SlotReport& report : reports) {
    latest = std::max(latest, find_assignment(report.assignments, slot));
    if (report.state == RecoveryState::kCurrent && report.outgoing_slots.contains(slot)) {
      mapped = {};
    }
  }
  return std::max(latest, mapped);
}

Candidate make_current_candidate(SlotAssignment assignment) {
  return {.epoch = assignment.epoch, .position = kCurrentPosition, .holder = assignment.owner};
}

std::vector<Candidate> list_candidates(Slot slot, SlotAssignment latest,
                                       std::span<const SlotReport> reports) {
  std::vector<Candidate> candidates;
  for (const SlotReport& report : reports) {
    const bool is_current = report.state == RecoveryState::kCurrent;
    if (const SlotAssignment assignment = find_assignment(report.assignments, slot);
        assignment.owner == report.shard_id) {
      candidates.push_back(is_current ? make_current_candidate(assignment)
                                      : Candidate{.epoch = assignment.epoch,
                                                  .position = report.position,
                                                  .holder = report.shard_id,
                                                  .action = SlotAction::kRaiseEpoch});
    }
    for (const SlotCopy& copy : report.copies) {
      if (!copy.slots.contains(slot)) {
        continue;
      }
      candidates.push_back({find_assignment(copy.version.assignments, slot).epoch,
                            copy.version.position, copy.origin, copy.epoch, report.shard_id,
                            copy.number, SlotAction::kActivateCopy});
      // A handoff between two current shards ends by itself, so it counts as activated.
      const SlotReport* peer = find_report(reports, copy.peer_id);
      const ShardId target = copy.origin == CopyOrigin::kPrepared ? report.shard_id : copy.peer_id;
      if (is_current && peer != nullptr && peer->state == RecoveryState::kCurrent &&
          latest == SlotAssignment{copy.epoch, target}) {
        candidates.push_back(make_current_candidate(latest));
      }
    }
  }
  return candidates;
}

// An assignment can name a shard whose record has not reached `map`.
std::vector<ShardId> list_unreported_shards(const ClusterMap& map,
                                            std::span<const SlotReport> reports) {
  std::set<ShardId> ids;
  const auto add_owners = [&](const std::vector<AssignedRange>& ranges) {
    for (const AssignedRange& range : ranges) {
      ids.insert(range.assignment.owner);
    }
  };
  for (const auto& [id, shard] : map.get_shards()) {
    ids.insert(id);
  }
  add_owners(map.get_assigned_ranges());
  for (const SlotReport& report : reports) {
    add_owners(report.assignments);
  }
  std::erase_if(ids, [&](ShardId id) {
    return !id || map.is_shard_removed(id) || find_report(reports, id) != nullptr;
  });
  return {ids.begin(), ids.end()};
}

SlotEpoch compute_plan_epoch(const ClusterMap& map, std::span<const SlotReport> reports) {
  SlotEpoch max_epoch;
  const auto add_epochs = [&](const std::vector<AssignedRange>& ranges) {
    for (const AssignedRange& range : ranges) {
      max_epoch = std::max(max_epoch, range.assignment.epoch);
    }
  };
  add_epochs(map.get_assigned_ranges());
  uint64_t recovery_count = 0;
  for (const SlotReport& report : reports) {
    recovery_count = std::max(recovery_count, get_epoch_sequence(report.recovery_epoch).value);
    add_epochs(report.assignments);
    for (const SlotCopy& copy : report.copies) {
      add_epochs(copy.version.assignments);
    }
  }
  return max_epoch + (1 + recovery_count) * kEpochStepPerRecovery;
}

}  // namespace

std::optional<SlotDecision> decide_slot(Slot slot, SlotAssignment mapped,
                                        std::span<const SlotReport> reports, SlotEpoch plan_epoch,
                                        bool is_complete) {
  const SlotAssignment latest = find_latest_assignment(slot, mapped, reports);
  std::vector<Candidate> candidates = list_candidates(slot, latest, reports);
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return !is_complete && candidate.action == SlotAction::kActivateCopy;
  });
  if (candidates.empty()) {
    return is_complete ? std::optional(SlotDecision{.assignment = {plan_epoch, latest.owner},
                                                    .action = SlotAction::kActivateEmpty})
                       : std::nullopt;
  }
  const Candidate winner = std::ranges::max(candidates);
  const SlotAssignment activation{winner.epoch, winner.holder};
  if (is_complete && winner.action != SlotAction::kNone) {
    const bool has_later_migration = std::ranges::any_of(
        candidates, [&](const Candidate& other) { return other.handoff_epoch > winner.epoch; });
    return SlotDecision{.assignment = {plan_epoch, winner.holder},
                        .action = winner.action,
                        .copy_number = winner.number,
                        .may_be_outdated = winner.action == SlotAction::kActivateCopy ||
                                           has_later_migration || activation < latest};
  }
  // A survivor has committed and published a handoff that the lost members had rolled back.
  if (is_complete && activation < latest) {
    return SlotDecision{.assignment = {plan_epoch, winner.holder},
                        .action = SlotAction::kRaiseEpoch};
  }
  const bool has_recovered_loser = std::ranges::any_of(candidates, [&](const Candidate& other) {
    return other.action == SlotAction::kRaiseEpoch && other.holder != winner.holder;
  });
  return has_recovered_loser ? std::optional(SlotDecision{.assignment = activation}) : std::nullopt;
}

bool RecoveryPlan::is_recovered(ShardId id) const {
  return std::ranges::count(recovered_ids, id) > 0;
}

bool RecoveryPlan::involves_shard(const SlotReport& report) const {
  return skipped_ids.empty() ? !is_empty() : is_recovered(report.shard_id);
}

SlotSet RecoveryPlan::get_reassigned_slots() const {
  SlotSet slots;
  for (const SlotDecision& decision : decisions) {
    if (decision.action != SlotAction::kNone) {
      slots.insert_set(decision.slots);
    }
  }
  return slots;
}

RecoveryPlan plan_recovery(const ClusterMap& map, std::span<const SlotReport> reports,
                           bool accepts_data_loss) {
  SLOTKV_CHECK(!reports.empty());
  RecoveryPlan plan;
  plan.skipped_ids = list_unreported_shards(map, reports);
  for (const SlotReport& report : reports) {
    if (report.state != RecoveryState::kCurrent) {
      plan.recovered_ids.push_back(report.shard_id);
    }
  }
  const SlotEpoch plan_epoch = compute_plan_epoch(map, reports);
  std::map<std::tuple<SlotAssignment, SlotAction, uint64_t, bool>, size_t> decision_indexes;
  for (const Slot slot : SlotSet{{kAllSlots}}.list_slots()) {
    std::optional<SlotDecision> decision =
        decide_slot(slot, map.get_assignment(slot), reports, plan_epoch, plan.skipped_ids.empty());
    if (!decision) {
      continue;
    }
    if (decision->action == SlotAction::kActivateEmpty) {
      if (!accepts_data_loss) {
        plan.lost_slots.insert_slot(slot);
        continue;
      }
      if (find_report(reports, decision->assignment.owner) == nullptr) {
        decision->assignment.owner = reports.front().shard_id;
      }
    }
    const auto [entry, is_new] = decision_indexes.try_emplace(
        {decision->assignment, decision->action, decision->copy_number, decision->may_be_outdated},
        plan.decisions.size());
    if (is_new) {
      plan.decisions.push_back(*decision);
    }
    plan.decisions[entry->second].slots.insert_slot(slot);
  }
  return plan;
}

std::string compute_report_digest(const SlotReport& report, const RecoveryPlan& plan) {
  const SlotSet reassigned_slots = plan.get_reassigned_slots();
  const bool is_recovered = report.state != RecoveryState::kCurrent;
  SlotReport relevant{report.shard_id, report.recovery_epoch, report.state};
  if (is_recovered) {
    relevant.position = report.position;
  }
  for (const auto& [range, assignment] : report.assignments) {
    const SlotSet slots =
        is_recovered ? SlotSet{{range}} : intersect_slots({{range}}, reassigned_slots);
    for (const SlotRange part : slots.ranges) {
      relevant.assignments.push_back({part, assignment});
    }
  }
  std::ranges::copy_if(report.copies, std::back_inserter(relevant.copies),
                       [&](const SlotCopy& copy) {
                         return is_recovered || plan.is_recovered(copy.peer_id) ||
                                copy.slots.overlaps(reassigned_slots);
                       });
  return compute_sha1(encode_value(relevant));
}

}  // namespace slotkv
