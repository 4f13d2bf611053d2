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

struct ActivatedCopy {
  SlotEpoch epoch;
  bool is_current = false;
  ShardId owner;

  friend auto operator<=>(const ActivatedCopy&, const ActivatedCopy&) = default;
};

struct UnservedCopy {
  SlotEpoch epoch;
  CopyOrigin origin = CopyOrigin::kPrepared;
  ShardId holder;
  uint64_t number = 0;
  bool has_seal_position = false;
  ShardId sealed_source_id;  // The copy's source, if its log has reached the seal.

  friend auto operator<=>(const UnservedCopy&, const UnservedCopy&) = default;
};

// What the map and the reports say about one slot. The copies are the best of their kind.
struct SlotEvidence {
  SlotAssignment latest;
  ActivatedCopy activated;
  UnservedCopy unserved;
  // The highest epoch of a copy that was served, and that no running migration will delete.
  SlotEpoch released_epoch;
  size_t recovered_owner_count = 0;
};

const SlotReport* find_report(std::span<const SlotReport> reports, ShardId id) {
  const auto report = std::ranges::find(reports, id, &SlotReport::shard_id);
  return report == reports.end() ? nullptr : &*report;
}

void add_assignments(const SlotReport& report, std::span<SlotEvidence> evidence) {
  const bool is_current = report.state == RecoveryState::kCurrent;
  for (const auto& [range, assignment] : report.assignments) {
    for (SlotEvidence& slot : evidence.subspan(range.first.value, range.count_slots())) {
      slot.latest = std::max(slot.latest, assignment);
      if (assignment.owner == report.shard_id) {
        slot.activated = std::max(slot.activated, {assignment.epoch, is_current, report.shard_id});
        slot.recovered_owner_count += is_current ? 0 : 1;
      }
    }
  }
}

// Returns the slots of `copy` of which no shard has a later seal from the same source. Epochs do
// not order such seals, because all attempts of a job have one epoch.
SlotSet find_unsuperseded_slots(const SlotCopy& copy, std::span<const SlotReport> reports) {
  SlotSet slots = copy.slots;
  if (copy.seal_position.job_number == 0) {
    return slots;
  }
  for (const SlotReport& report : reports) {
    for (const SlotCopy& other : report.copies) {
      if (other.source_id == copy.source_id && other.seal_position > copy.seal_position) {
        slots.erase_set(other.slots);
      }
    }
  }
  return slots;
}

// A handoff between two shards that have lost nothing ends by itself, so it counts as activated.
void add_copies(const SlotReport& report, std::span<const SlotReport> reports,
                std::span<SlotEvidence> evidence) {
  for (const SlotCopy& copy : report.copies) {
    const SlotReport* peer = find_report(reports, copy.peer_id);
    const bool is_migrating = report.state == RecoveryState::kCurrent && peer != nullptr &&
                              peer->state == RecoveryState::kCurrent;
    const SlotAssignment handoff{
        copy.epoch, copy.origin == CopyOrigin::kPrepared ? report.shard_id : copy.peer_id};
    const SlotReport* source = find_report(reports, copy.source_id);
    const bool is_source_behind =
        source != nullptr && source->source_progress.precedes_seal(copy.seal_position);
    const UnservedCopy candidate{copy.epoch,
                                 copy.origin,
                                 report.shard_id,
                                 copy.number,
                                 copy.seal_position.job_number != 0,
                                 is_source_behind ? ShardId{} : copy.source_id};
    const SlotSet unsuperseded_slots = find_unsuperseded_slots(copy, reports);
    for (const Slot index : copy.slots.list_slots()) {
      SlotEvidence& slot = evidence[index.value];
      if (unsuperseded_slots.contains(index)) {
        slot.unserved = std::max(slot.unserved, candidate);
      }
      if (!is_migrating && copy.origin != CopyOrigin::kPrepared) {
        slot.released_epoch = std::max(slot.released_epoch, copy.epoch);
      }
      if (is_migrating && slot.latest == handoff) {
        slot.activated = std::max(slot.activated, {handoff.epoch, true, handoff.owner});
      }
    }
  }
}

std::vector<SlotEvidence> collect_evidence(const ClusterMap& map,
                                           std::span<const SlotReport> reports) {
  std::vector<SlotEvidence> evidence(kSlotCount);
  for (size_t index = 0; index < kSlotCount; ++index) {
    evidence[index].latest = map.get_assignment(make_slot(index));
  }
  for (const SlotReport& report : reports) {
    add_assignments(report, evidence);
  }
  for (const SlotReport& report : reports) {
    add_copies(report, reports, evidence);
  }
  return evidence;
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

SlotEpoch compute_plan_epoch(std::span<const SlotEvidence> evidence,
                             std::span<const SlotReport> reports) {
  uint64_t recovery_count = 0;
  for (const SlotReport& report : reports) {
    recovery_count = std::max(recovery_count, get_epoch_sequence(report.recovery_epoch).value);
  }
  return std::ranges::max(evidence, {}, &SlotEvidence::latest).latest.epoch +
         (1 + recovery_count) * kEpochStepPerRecovery;
}

// Returns a decision without slots, or nothing if no shard has to act. A shard that was skipped may
// serve any slot, so a plan that is not `is_complete` neither activates a copy nor raises an epoch.
std::optional<SlotDecision> decide_slot(const SlotEvidence& slot, SlotEpoch plan_epoch,
                                        bool is_complete) {
  const ActivatedCopy& activated = slot.activated;
  const SlotAssignment activation{activated.epoch, activated.owner};
  // A survivor has committed and published a handoff that the lost members had rolled back.
  if (is_complete && activated.is_current && activation < slot.latest &&
      slot.latest.epoch <= slot.released_epoch) {
    return SlotDecision{.assignment = {plan_epoch, activated.owner},
                        .action = SlotAction::kRaiseEpoch};
  }
  if (activated.is_current || !is_complete) {
    const bool has_loser = slot.recovered_owner_count > (activated.is_current ? 0 : 1);
    return has_loser ? std::optional(SlotDecision{.assignment = activation}) : std::nullopt;
  }
  // A source whose log has reached the seal of a prepared copy may have resumed writes since. Any
  // other shard that has activated the slot after that seal has at least the epoch of the copy.
  const bool has_prepared_successor =
      slot.unserved.origin == CopyOrigin::kPrepared && slot.unserved.has_seal_position &&
      slot.unserved.sealed_source_id != activated.owner && slot.unserved.epoch > activated.epoch;
  if (activated.owner && activated.epoch >= slot.released_epoch && !has_prepared_successor) {
    return SlotDecision{
        .assignment = {plan_epoch, activated.owner},
        .action = SlotAction::kRaiseEpoch,
        .may_be_outdated = activation < slot.latest || activated.epoch < slot.unserved.epoch};
  }
  if (slot.unserved.holder) {
    return SlotDecision{.assignment = {plan_epoch, slot.unserved.holder},
                        .action = SlotAction::kActivateCopy,
                        .copy_number = slot.unserved.number,
                        .may_be_outdated = true};
  }
  return SlotDecision{.assignment = {plan_epoch, slot.latest.owner},
                      .action = SlotAction::kActivateEmpty};
}

}  // namespace

bool SourceProgress::precedes_seal(const SealPosition& seal) const {
  if (seal.job_number == 0) {
    return false;
  }
  // After a later plan the shard has accepted writes, and may have reused job numbers.
  if (served_epoch != seal.recovery_epoch) {
    return served_epoch < seal.recovery_epoch;
  }
  // Jobs start in the order of their numbers, so an absent job is either decided or not started.
  const auto job = std::ranges::find(undecided_jobs, seal.job_number, &SealPosition::job_number);
  return job == undecided_jobs.end() ? max_decided_job_number < seal.job_number : *job < seal;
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
  const std::vector<SlotEvidence> evidence = collect_evidence(map, reports);
  const SlotEpoch plan_epoch = compute_plan_epoch(evidence, reports);
  std::map<std::tuple<SlotAssignment, SlotAction, uint64_t, bool>, size_t> decision_indexes;
  for (const Slot slot : SlotSet{{kAllSlots}}.list_slots()) {
    std::optional<SlotDecision> decision =
        decide_slot(evidence[slot.value], plan_epoch, plan.skipped_ids.empty());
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
    relevant.source_progress = report.source_progress;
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
