#include "unit/placement/recovery_model.h"

#include <algorithm>
#include <array>
#include <unordered_set>

#include "placement/recovery_planner.h"
#include "util/serialization.h"
#include "util/text.h"

namespace slotkv::recovery_model {
namespace {

constexpr size_t kShardCount = 3;
constexpr SlotRange kSlotRange{Slot{0}, Slot{0}};
constexpr uint64_t kPlanEpochStep = 100;

using WriteMask = uint64_t;

struct Copy {
  CopyOrigin origin = CopyOrigin::kPrepared;
  ShardId peer_id;  // Zero once the migration has ended.
  SlotEpoch handoff_epoch;
  SlotEpoch source_epoch;
  OwnerPosition position;
  WriteMask writes = 0;
  bool has_message = false;  // The handoff notice or its confirmation has been sent to the holder.
};

// The result of applying one member's log.
struct Disk {
  SlotAssignment assignment;
  WriteMask writes = 0;
  OwnerPosition position;
  ShardId target_id;  // Of the undecided migration.
  bool is_frozen = false;
  std::vector<Copy> copies;
  RecoveryState state = RecoveryState::kCurrent;
};

struct Shard {
  ShardId id;
  uint64_t term = 1;
  Disk committed;
  std::vector<Disk> old_disks;  // Of lagging members, deposed primaries and backups.

  bool is_owner() const { return committed.assignment.owner == id; }
  bool is_current() const { return committed.state == RecoveryState::kCurrent; }
  void record_position() {
    committed.position = {term, committed.position.term == term ? committed.position.index + 1 : 1};
  }
};

struct State {
  std::vector<Shard> shards;
  SlotAssignment mapped;
  WriteMask next_write = 1;
  WriteMask required_writes = 0;  // Acknowledged, and not lost by a plan.
  WriteMask partial_writes = 0;   // Of partial plans. They conflict with a copy even once lost.
  size_t step_count = 0;
  size_t loss_count = 0;

  Shard& get_shard(ShardId id) { return shards[id.value - 1]; }
  void acknowledge_write(Shard& shard) {
    shard.committed.writes |= next_write;
    required_writes |= std::exchange(next_write, next_write * 2);
  }
};

Copy* find_copy(Shard& shard, CopyOrigin origin) {
  const auto copy = std::ranges::find_if(shard.committed.copies, [origin](const Copy& other) {
    return other.origin == origin && other.peer_id;
  });
  return copy == shard.committed.copies.end() ? nullptr : &*copy;
}

void erase_copy(Shard& shard, const Copy* copy) {
  std::erase_if(shard.committed.copies, [copy](const Copy& other) { return &other == copy; });
}

Copy make_copy(const Disk& disk, CopyOrigin origin, ShardId peer_id) {
  const SlotEpoch epoch = disk.assignment.epoch;
  return {origin, peer_id, peer_id ? epoch + 1 : SlotEpoch{}, epoch, disk.position, disk.writes};
}

WriteMask get_selected_writes(const Disk& disk, const SlotDecision& decision) {
  return decision.action == SlotAction::kActivateCopy    ? disk.copies[decision.copy_number].writes
         : decision.action == SlotAction::kActivateEmpty ? 0
                                                         : disk.writes;
}

class Explorer {
 public:
  explicit Explorer(const ModelOptions& options) : options_(options) {}

  ModelResult explore_histories() {
    State state{.mapped = {{1}, {1}}};
    for (uint64_t id = 1; id <= kShardCount; ++id) {
      state.shards.push_back({.id = {id}});
    }
    state.shards.front().committed.assignment = state.mapped;
    visit_state(state);
    return {visited_hashes_.size(), counterexample_};
  }

 private:
  bool has_bug(OrderingBug bug) const { return options_.bug == bug; }

  void check_property(bool holds, std::string_view violation) {
    if (!holds && counterexample_.empty()) {
      counterexample_ = violation;
      for (const auto& [id, step] : trace_) {
        counterexample_ += format_text("\n  shard {} {}", id.value, step);
      }
    }
  }

  // Visits the successor of `state` in which `apply_step` has changed the shard `id` and others.
  template <typename Step>
  void visit_step(const State& state, ShardId id, std::string_view name, Step apply_step) {
    State next = state;
    apply_step(next, next.get_shard(id));
    next.step_count += next.loss_count == state.loss_count ? 1 : 0;
    for (const Shard& previous : state.shards) {
      Shard& shard = next.get_shard(previous.id);
      next.mapped = std::max(next.mapped, shard.committed.assignment);
      if (encode_value(shard.committed) != encode_value(previous.committed)) {
        shard.old_disks.push_back(previous.committed);
      }
    }
    trace_.emplace_back(id, name);
    visit_state(next);
    trace_.pop_back();
  }

  // Visits the step as a committed entry, and as the suffix of a primary that is then deposed.
  template <typename Step>
  void visit_entry(const State& state, ShardId id, std::string_view name, Step apply_step) {
    const auto log_entry = [&](State& next, Shard& shard) {
      if (shard.committed.position.term != 0 && shard.committed.position.term != shard.term &&
          !has_bug(OrderingBug::kIgnoresTermOfWrites)) {
        shard.record_position();
      }
      apply_step(next, shard);
    };
    visit_step(state, id, name, log_entry);
    visit_step(state, id, format_text("{} without a commit", name), [&](State& next, Shard& shard) {
      log_entry(next, shard);
      shard.old_disks.push_back(
          std::exchange(shard.committed, state.shards[id.value - 1].committed));
      shard.committed.is_frozen = false;
      ++shard.term;
      next.required_writes = state.required_writes;
      // Only a seal leaves the shard before its commit.
      for (const Shard& previous : state.shards) {
        const Copy* copy = find_copy(next.get_shard(previous.id), CopyOrigin::kPrepared);
        if (copy != nullptr && copy->has_message) {
          next.get_shard(previous.id).committed = previous.committed;
        }
      }
    });
  }

  void visit_state(const State& state) {
    if (!counterexample_.empty() ||
        !visited_hashes_.insert(std::hash<std::string>{}(encode_value(state))).second) {
      return;
    }
    check_property(std::ranges::count_if(state.shards,
                                         [](const Shard& shard) {
                                           return shard.is_owner() &&
                                                  shard.committed.state !=
                                                      RecoveryState::kAwaitsPlan;
                                         }) <= 1,
                   "two shards serve the slot");
    const std::vector<SlotReport> reports = make_reports(state);
    check_plan(state, reports, SlotAssignment{});
    const std::optional<SlotDecision> decision = check_plan(state, reports, state.mapped);
    for (const Shard& shard : state.shards) {
      visit_losses(state, shard);
    }
    if (state.step_count == options_.max_step_count) {
      return;
    }
    visit_plans(state, decision);
    for (Shard shard : state.shards) {
      if (shard.is_current()) {
        visit_messages(state, shard);
      }
      if (shard.is_current() && shard.is_owner()) {
        visit_owner_steps(state, shard);
      }
    }
  }

  void visit_losses(const State& state, const Shard& victim) {
    for (size_t index = 0;
         state.loss_count < options_.max_loss_count && index <= victim.old_disks.size(); ++index) {
      visit_step(state, victim.id, format_text("is recovered from disk {}", index),
                 [&](State& next, Shard& shard) {
                   ++next.loss_count;
                   ++shard.term;
                   if (index < shard.old_disks.size()) {
                     shard.committed = shard.old_disks[index];
                   }
                   shard.committed.state = RecoveryState::kAwaitsPlan;
                   if (has_bug(OrderingBug::kRecoveryAdvancesPosition)) {
                     shard.record_position();
                   }
                 });
    }
  }

  void visit_owner_steps(const State& state, Shard& owner) {
    visit_entry(state, owner.id, "writes", [](State& next, Shard& shard) {
      shard.committed.is_frozen = false;
      next.acknowledge_write(shard);
    });
    if (!owner.committed.target_id) {
      for (Shard target : state.shards) {
        if (target.id != owner.id && target.is_current() &&
            target.committed.assignment.epoch <= owner.committed.assignment.epoch &&
            find_copy(target, CopyOrigin::kPrepared) == nullptr) {
          visit_step(state, owner.id, format_text("starts a migration to {}", target.id.value),
                     [&](State&, Shard& shard) {
                       shard.committed.target_id = target.id;
                       shard.record_position();
                     });
        }
      }
      return;
    }
    visit_entry(state, owner.id, "aborts", [this](State&, Shard& shard) {
      shard.committed.target_id = {};
      shard.committed.is_frozen = false;
      shard.committed.position.term += has_bug(OrderingBug::kAbortFollowsEverySeal) ? 100 : 0;
    });
    if (owner.committed.is_frozen) {
      visit_entry(state, owner.id, "hands off",
                  [this](State& next, Shard& shard) { hand_off_slot(next, shard); });
    } else if (state.shards[owner.committed.target_id.value - 1].is_current()) {
      visit_entry(state, owner.id, "seals", [](State& next, Shard& shard) {
        shard.record_position();
        shard.committed.is_frozen = true;
        Shard& target = next.get_shard(shard.committed.target_id);
        erase_copy(target, find_copy(target, CopyOrigin::kPrepared));
        target.committed.copies.push_back(
            make_copy(shard.committed, CopyOrigin::kPrepared, shard.id));
      });
    }
  }

  void hand_off_slot(State& state, Shard& shard) const {
    Disk& disk = shard.committed;
    Copy copy = make_copy(disk, CopyOrigin::kHandedOff, std::exchange(disk.target_id, {}));
    copy.position.term += has_bug(OrderingBug::kHandoffFollowsEverySeal) ? 100 : 0;
    disk.copies.push_back(copy);
    disk.assignment = {copy.handoff_epoch, copy.peer_id};
    disk.is_frozen = false;
    disk.writes = 0;
    Shard& target = state.get_shard(copy.peer_id);
    if (Copy* prepared = find_copy(target, CopyOrigin::kPrepared)) {
      prepared->has_message = target.is_current();
    }
  }

  void visit_messages(const State& state, Shard& receiver) {
    if (const Copy* copy = find_copy(receiver, CopyOrigin::kHandedOff); copy && copy->has_message) {
      visit_step(state, receiver.id, "deletes its handed-off copy", [](State&, Shard& shard) {
        erase_copy(shard, find_copy(shard, CopyOrigin::kHandedOff));
      });
    }
    const Copy* copy = find_copy(receiver, CopyOrigin::kPrepared);
    if (copy == nullptr) {
      return;
    }
    const Shard& source = state.shards[copy->peer_id.value - 1];
    if (copy->has_message) {
      visit_step(state, receiver.id, "activates", [&](State& next, Shard& shard) {
        shard.committed.assignment = {copy->handoff_epoch, shard.id};
        shard.committed.writes = copy->writes;
        erase_copy(shard, find_copy(shard, CopyOrigin::kPrepared));
        if (Copy* retained = find_copy(next.get_shard(source.id), CopyOrigin::kHandedOff)) {
          retained->has_message = true;
        }
      });
    } else if (source.is_current() && source.committed.target_id != receiver.id) {
      visit_step(state, receiver.id, "deletes its prepared copy", [](State&, Shard& shard) {
        erase_copy(shard, find_copy(shard, CopyOrigin::kPrepared));
      });
    }
  }

  std::vector<SlotReport> make_reports(const State& state) const {
    std::vector<SlotReport> reports;
    for (const Shard& shard : state.shards) {
      const Disk& disk = shard.committed;
      SlotReport& report = reports.emplace_back(SlotReport{
          .shard_id = shard.id,
          .state = disk.state,
          .assignments = {{kSlotRange, disk.assignment}},
          .position = has_bug(OrderingBug::kActivatedCopyAlwaysWins) ? OwnerPosition{UINT64_MAX, 0}
                                                                     : disk.position,
          .outgoing_slots = disk.target_id ? SlotSet{{kSlotRange}} : SlotSet{}});
      for (const Copy& copy : disk.copies) {
        const SlotEpoch epoch = has_bug(OrderingBug::kOrdersByHandoffEpoch)
                                    ? std::max(copy.handoff_epoch, copy.source_epoch)
                                    : copy.source_epoch;
        report.copies.push_back({report.copies.size(),
                                 {{kSlotRange}},
                                 copy.handoff_epoch,
                                 copy.origin,
                                 copy.peer_id,
                                 {{{kSlotRange, {epoch, {}}}}, copy.position}});
      }
    }
    return reports;
  }

  std::optional<SlotDecision> check_plan(const State& state, std::span<const SlotReport> reports,
                                         SlotAssignment mapped) {
    const std::optional<SlotDecision> decision =
        decide_slot(kSlotRange.first, mapped, reports, state.mapped.epoch + kPlanEpochStep,
                    /*is_complete=*/true);
    const WriteMask relevant_writes = state.required_writes | state.partial_writes;
    std::vector<WriteMask> copies;
    // Without a decision, a current shard serves the slot or is about to activate it.
    std::optional<WriteMask> selected_writes;
    for (const Shard& shard : state.shards) {
      const Disk& disk = shard.committed;
      const bool is_selected = !decision || decision->assignment.owner == shard.id;
      for (const Copy& copy : disk.copies) {
        copies.push_back(copy.writes & relevant_writes);
        if (is_selected && shard.is_current() && copy.origin == CopyOrigin::kPrepared &&
            copy.peer_id && copy.has_message) {
          selected_writes = copy.writes;
        }
      }
      if (shard.is_owner()) {
        copies.push_back(disk.writes & relevant_writes);
      }
      if (is_selected && shard.is_owner() && shard.is_current()) {
        selected_writes = disk.writes;
      }
      if (decision && is_selected && decision->action != SlotAction::kNone) {
        selected_writes = get_selected_writes(disk, *decision);
      }
    }
    check_property(selected_writes || (decision && decision->action == SlotAction::kActivateEmpty),
                   "no shard serves the slot after the plan");
    WriteMask surviving_writes = 0;
    for (const WriteMask writes : copies) {
      surviving_writes |= writes;
    }
    if ((surviving_writes & state.required_writes & ~selected_writes.value_or(0)) != 0) {
      check_property(std::ranges::count(copies, surviving_writes) == 0,
                     "the plan loses a write that a complete copy has");
      check_property(decision && decision->may_be_outdated, "the plan loses a write silently");
    }
    if (mapped.owner && (!decision || decision->action == SlotAction::kNone)) {
      check_property(std::ranges::none_of(state.shards,
                                          [&](const Shard& shard) {
                                            return shard.is_owner() && shard.is_current() &&
                                                   !shard.committed.target_id &&
                                                   shard.committed.assignment != mapped;
                                          }),
                     "the map names a shard that does not serve the slot");
    }
    return decision;
  }

  void visit_plans(const State& state, const std::optional<SlotDecision>& decision) {
    if (!decision && std::ranges::all_of(state.shards, &Shard::is_current)) {
      return;
    }
    for (const Shard& shard : state.shards) {
      visit_step(state, shard.id, "alone prepares the plan",
                 [&](State& next, Shard& other) { prepare_plan(next, other, decision); });
      visit_step(state, shard.id, "alone commits the plan",
                 [&](State& next, Shard& other) { run_plan(next, decision, other.id); });
      // The operator asserts that the slot has not migrated to a skipped shard.
      if (shard.committed.state == RecoveryState::kAwaitsPlan && shard.is_owner() &&
          shard.committed.assignment == state.mapped) {
        visit_step(state, shard.id, "commits a partial plan", [this](State& next, Shard& other) {
          other.committed.target_id = {};
          other.committed.is_frozen = false;
          other.committed.state = RecoveryState::kAwaitsSkippedShards;
          if (!has_bug(OrderingBug::kPartialPlanKeepsPosition)) {
            other.record_position();
          }
          next.partial_writes |= next.next_write;
          next.acknowledge_write(other);
        });
      }
    }
    visit_step(state, ShardId{1}, "and all others commit the plan",
               [&](State& next, Shard&) { run_plan(next, decision, ShardId{}); });
  }

  // Follows SlotRecovery::prepare_plan.
  static void prepare_plan(State& state, Shard& shard,
                           const std::optional<SlotDecision>& decision) {
    Disk& disk = shard.committed;
    const bool is_affected =
        !shard.is_current() || (decision && decision->action != SlotAction::kNone);
    const auto ends_job = [&](ShardId peer_id) {
      return peer_id && (is_affected || !state.get_shard(peer_id).is_current());
    };
    if (ends_job(disk.target_id)) {
      disk.target_id = {};
      disk.is_frozen = false;
    }
    for (Copy& copy : disk.copies) {
      copy.peer_id = ends_job(copy.peer_id) ? ShardId{} : copy.peer_id;
    }
    if (decision && is_affected && shard.is_owner() && decision->assignment.owner != shard.id) {
      disk.copies.push_back(make_copy(disk, CopyOrigin::kActivated, ShardId{}));
      disk.assignment = decision->assignment;
      disk.writes = 0;
    }
  }

  // Prepares the plan on all shards, and commits it on `committer_id`, or on all if that is zero.
  static void run_plan(State& state, const std::optional<SlotDecision>& decision,
                       ShardId committer_id) {
    for (Shard& shard : state.shards) {
      prepare_plan(state, shard, decision);
    }
    for (Shard& shard : state.shards) {
      Disk& disk = shard.committed;
      if (committer_id && committer_id != shard.id) {
        continue;
      }
      if (decision && decision->assignment.owner == shard.id &&
          decision->action != SlotAction::kNone) {
        disk.writes = get_selected_writes(disk, *decision);
        disk.assignment = decision->assignment;
        state.required_writes &= disk.writes;
        if (decision->action == SlotAction::kActivateCopy) {
          erase_copy(shard, &disk.copies[decision->copy_number]);
        }
      }
      if (std::exchange(disk.state, RecoveryState::kCurrent) != RecoveryState::kCurrent) {
        shard.record_position();
      }
    }
  }

  const ModelOptions options_;
  std::unordered_set<size_t> visited_hashes_;
  std::vector<std::pair<ShardId, std::string_view>> trace_;
  std::string counterexample_;
};

}  // namespace

ModelResult explore_histories(const ModelOptions& options) {
  return Explorer(options).explore_histories();
}

}  // namespace slotkv::recovery_model
