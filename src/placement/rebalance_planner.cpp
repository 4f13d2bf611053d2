#include "placement/rebalance_planner.h"

#include <algorithm>
#include <functional>
#include <set>
#include <tuple>

#include "placement/hot_slot_planner.h"

namespace slotkv {
namespace {

// A group, or a slot that is in no group.
struct Unit {
  SlotSet slots;
  uint64_t weight = 0;
  ShardId owner;  // In the plan so far.
  bool is_pinned = false;
  uint64_t memory_bytes = 0;
};

// A group that is split starts on the shard that holds most of it.
Unit make_unit(const RebalanceInput& input, const SlotSet& slots) {
  Unit unit{.slots = slots};
  std::map<ShardId, uint64_t> share_by_owner;
  for (const Slot slot : slots.list_slots()) {
    const SlotUsage& usage = input.slots[slot.value];
    unit.weight += usage.weight;
    unit.is_pinned |= usage.is_pinned;
    unit.memory_bytes += usage.memory_bytes;
    share_by_owner[usage.owner] += usage.memory_bytes + 1;  // Empty slots count too.
  }
  unit.owner =
      std::ranges::max_element(share_by_owner, {}, [](auto entry) { return entry.second; })->first;
  return unit;
}

// Returns the units in the order of their first slots.
std::vector<Unit> make_units(const RebalanceInput& input) {
  std::vector<Unit> units;
  SlotSet grouped_slots;
  for (const SlotSet& group : merge_overlapping_sets(input.groups)) {
    units.push_back(make_unit(input, group));
    grouped_slots.insert_set(group);
  }
  for (size_t index = 0; index < kSlotCount; ++index) {
    if (const Slot slot = make_slot(index); !grouped_slots.contains(slot)) {
      units.push_back(make_unit(input, {.ranges = {{slot, slot}}}));
    }
  }
  std::ranges::sort(units, {}, [](const Unit& unit) { return unit.slots.ranges.front(); });
  return units;
}

// Reassigns units, always from the heaviest shard to the lightest. Every move between shards that
// remain lowers the sum of their squared weights, so the process terminates.
class Balancer {
 public:
  Balancer(const RebalanceInput& input, std::vector<Unit>& units) : tolerance_(input.tolerance) {
    for (Unit& unit : units) {
      mean_weight_ += static_cast<double>(unit.weight);
      add_unit(unit, shards_[unit.owner]);
    }
    mean_weight_ /= static_cast<double>(input.shard_ids.size());
    for (const ShardId id : input.shard_ids) {
      shards_[id].id = id;
      shards_[id].is_drained = false;
      remaining_shards_.push_back(&shards_[id]);
    }
  }

  void drain_shards() {
    for (auto& [id, source] : shards_) {
      while (source.is_drained && !source.units.empty()) {
        Shard& target = find_lightest_shard();
        if (!move_units_up_to(mean_weight_ - target.weight, source, target)) {
          move_unit(**source.units.begin(), source, target);
        }
      }
    }
  }

  // Afterwards, balance_shards leaves the shards alone that their hot units dominate.
  void isolate_hot_units() {
    constexpr double kDominantShare = 0.75;
    for (Shard* source : remaining_shards_) {
      if (source->weight > (1 + tolerance_) * mean_weight_) {
        spread_hot_units(*source);
      }
    }
    for (Shard* shard : remaining_shards_) {
      double hot_weight = 0;
      for (const Unit* unit : list_hot_units(*shard)) {
        hot_weight += get_weight(*unit);
      }
      if (hot_weight >= kDominantShare * shard->weight) {
        shard->units.clear();
      }
    }
  }

  void balance_shards() {
    for (std::vector<Shard*> sources = remaining_shards_; !sources.empty();) {
      Shard& source = **std::ranges::max_element(sources, {}, &Shard::weight);
      Shard& target = find_lightest_shard();
      const double surplus = source.weight - mean_weight_;
      const double deficit = mean_weight_ - target.weight;
      if (surplus <= 0 || std::max(surplus, deficit) <= tolerance_ * mean_weight_) {
        return;
      }
      if (!move_units_up_to(std::min(surplus, deficit), source, target) &&
          !move_lightest_unit(source, target)) {
        std::erase(sources, &source);
      }
    }
  }

 private:
  // Units are elements of one vector, so their addresses are in slot order.
  struct HeaviestFirst {
    bool operator()(const Unit* left, const Unit* right) const {
      return std::tie(right->weight, left) < std::tie(left->weight, right);
    }
  };

  struct Shard {
    ShardId id;
    bool is_drained = true;
    double weight = 0;
    std::set<Unit*, HeaviestFirst> units;  // Without the pinned ones.
  };

  static double get_weight(const Unit& unit) { return static_cast<double>(unit.weight); }

  static bool is_hot(const Unit& unit, const Shard& shard) {
    return unit.weight > 0 && get_weight(unit) >= kMinHotShare * shard.weight;
  }

  static std::vector<Unit*> list_hot_units(const Shard& shard) {
    return {shard.units.begin(), std::ranges::find_if_not(shard.units, [&](const Unit* unit) {
              return is_hot(*unit, shard);
            })};
  }

  void spread_hot_units(Shard& source) {
    const std::vector<Unit*> units = list_hot_units(source);
    std::vector<HotUnit> hot_units;
    hot_units.reserve(units.size());
    for (const Unit* unit : units) {
      hot_units.push_back({unit->slots, unit->weight, unit->memory_bytes});
    }
    std::vector<SpreadTarget> targets;
    targets.reserve(remaining_shards_.size());
    for (const Shard* shard : remaining_shards_) {
      targets.push_back({.id = shard->id,
                         .load = static_cast<uint64_t>(shard->weight),
                         .staging_limit_bytes = UINT64_MAX});
    }
    for (const MigrationJob& job : plan_hot_slot_moves(source.id, hot_units, targets)) {
      move_unit(**std::ranges::find(units, job.slots, &Unit::slots), source,
                shards_.at(job.target_id));
    }
  }

  static void add_unit(Unit& unit, Shard& shard) {
    shard.weight += get_weight(unit);
    if (!unit.is_pinned) {
      shard.units.insert(&unit);
    }
  }

  static void move_unit(Unit& unit, Shard& source, Shard& target) {
    source.units.erase(&unit);
    source.weight -= get_weight(unit);
    unit.owner = target.id;
    add_unit(unit, target);
  }

  // First-fit decreasing. Returns whether a unit moved.
  static bool move_units_up_to(double max_weight, Shard& source, Shard& target) {
    const size_t initial_count = source.units.size();
    for (auto next = source.units.begin(); next != source.units.end() && max_weight >= 1;) {
      if (Unit& unit = **next++; unit.weight > 0 && get_weight(unit) <= max_weight) {
        max_weight -= get_weight(unit);
        move_unit(unit, source, target);
      }
    }
    return source.units.size() < initial_count;
  }

  // Moves a unit that overshoots the mean, provided that the two shards end closer together.
  static bool move_lightest_unit(Shard& source, Shard& target) {
    const auto lightest = std::find_if(source.units.rbegin(), source.units.rend(),
                                       [](const Unit* unit) { return unit->weight > 0; });
    if (lightest == source.units.rend() ||
        get_weight(**lightest) >= source.weight - target.weight) {
      return false;
    }
    move_unit(**lightest, source, target);
    return true;
  }

  Shard& find_lightest_shard() {
    return **std::ranges::min_element(remaining_shards_, {}, &Shard::weight);
  }

  double tolerance_;
  double mean_weight_ = 0;
  std::map<ShardId, Shard> shards_;
  std::vector<Shard*> remaining_shards_;
};

void append_slots(MigrationJob& job, const SlotSet& slots, uint64_t memory_bytes) {
  job.slots.insert_set(slots);
  job.memory_bytes += memory_bytes;
}

// Returns the jobs that bring the slots of `unit` to its planned owner, by source.
std::map<ShardId, MigrationJob> split_by_source(const RebalanceInput& input, const Unit& unit) {
  std::map<ShardId, MigrationJob> jobs;
  for (const Slot slot : unit.slots.list_slots()) {
    if (const SlotUsage& usage = input.slots[slot.value];
        usage.owner != unit.owner && !unit.is_pinned) {
      const auto entry = jobs.try_emplace(usage.owner, MigrationJob{usage.owner, unit.owner}).first;
      append_slots(entry->second, {.ranges = {{slot, slot}}}, usage.memory_bytes);
    }
  }
  return jobs;
}

std::vector<MigrationJob> pack_jobs(const RebalanceInput& input, const std::vector<Unit>& units) {
  const auto can_combine = [&](const MigrationJob& first, const MigrationJob& second) {
    return first.slots.count_slots() + second.slots.count_slots() <= input.max_job_slot_count &&
           first.memory_bytes + second.memory_bytes <= input.max_job_bytes;
  };
  std::vector<MigrationJob> jobs;
  std::map<std::pair<ShardId, ShardId>, size_t> last_job_indexes;
  for (const Unit& unit : units) {
    for (const auto& [source_id, part] : split_by_source(input, unit)) {
      const auto last = last_job_indexes.find({source_id, unit.owner});
      if (last != last_job_indexes.end() && can_combine(jobs[last->second], part)) {
        append_slots(jobs[last->second], part.slots, part.memory_bytes);
      } else {
        last_job_indexes[{source_id, unit.owner}] = jobs.size();
        jobs.push_back(part);
      }
    }
  }
  return jobs;
}

}  // namespace

std::vector<MigrationJob> plan_rebalance(const RebalanceInput& input) {
  SLOTKV_CHECK(!input.shard_ids.empty() && input.slots.size() == kSlotCount);
  std::vector<Unit> units = make_units(input);
  Balancer balancer(input, units);
  balancer.drain_shards();
  if (input.isolates_hot_slots) {
    balancer.isolate_hot_units();
  }
  balancer.balance_shards();
  return pack_jobs(input, units);
}

Result<GatheringPlan> plan_gathering(const RebalanceInput& input, const SlotSet& slots,
                                     ShardId preferred_owner) {
  std::optional<Slot> pinned_slot;
  for (const Slot slot : slots.list_slots()) {
    if (const SlotUsage& usage = input.slots[slot.value]; usage.is_pinned) {
      if (pinned_slot && input.slots[pinned_slot->value].owner != usage.owner) {
        return make_error(
            "slots {} and {} are reserved on different shards, and cannot move until an import "
            "commits",
            pinned_slot->value, slot.value);
      }
      pinned_slot = slot;
    }
  }
  if (std::ranges::count(input.shard_ids, preferred_owner) == 0) {
    preferred_owner = make_unit(input, slots).owner;
  }
  const ShardId owner = pinned_slot ? input.slots[pinned_slot->value].owner : preferred_owner;
  std::vector<Unit> units;
  for (const Slot slot : slots.list_slots()) {
    units.push_back({.slots = {.ranges = {{slot, slot}}}, .owner = owner});
  }
  return GatheringPlan{owner, pack_jobs(input, units)};
}

std::vector<ShardId> plan_group_owners(const RebalanceInput& input) {
  std::map<ShardId, uint64_t> weights = compute_shard_weights(input, /*jobs=*/{});
  std::vector<std::vector<ShardId>> candidate_ids(input.groups.size());
  std::vector<ShardId> owners(input.groups.size());
  std::multimap<uint64_t, size_t, std::greater<>> indexes_by_weight;
  for (size_t index = 0; index < input.groups.size(); ++index) {
    const Unit unit = make_unit(input, input.groups[index]);
    std::map<ShardId, uint64_t> bytes_by_owner;
    for (const Slot slot : unit.slots.list_slots()) {
      const SlotUsage& usage = input.slots[slot.value];
      weights[usage.owner] -= usage.weight;
      bytes_by_owner[usage.owner] += usage.memory_bytes;
    }
    for (const auto& [id, byte_count] : bytes_by_owner) {
      if (2 * byte_count >= bytes_by_owner.at(unit.owner)) {
        candidate_ids[index].push_back(id);
      }
    }
    if (candidate_ids[index].size() > 1 && unit.weight > 0) {
      indexes_by_weight.emplace(unit.weight, index);
    } else {
      owners[index] = unit.owner;
      weights[unit.owner] += unit.weight;
    }
  }
  for (const auto& [weight, index] : indexes_by_weight) {
    owners[index] =
        std::ranges::min(candidate_ids[index], {}, [&](ShardId id) { return weights[id]; });
    weights[owners[index]] += weight;
  }
  return owners;
}

Status check_group_fits(const RebalanceInput& input, const SlotGroup& group) {
  uint64_t memory_bytes = 0;
  for (const Slot slot : group.slots.list_slots()) {
    memory_bytes += input.slots[slot.value].memory_bytes;
  }
  const ShardId owner = input.slots[group.slots.ranges.front().first.value].owner;
  for (const ShardId id : input.shard_ids) {
    if (const uint64_t limit_bytes = input.staging_limit_bytes.at(id);
        id != owner && memory_bytes > limit_bytes) {
      return make_error(
          "slot group '{}' cannot move: memory_bytes={} exceeds staging_limit_bytes={} of shard "
          "{}; raise import-budget on its members",
          group.name, memory_bytes, limit_bytes, format_identifier(id));
    }
  }
  return {};
}

std::vector<SlotSet> merge_overlapping_sets(const std::vector<SlotSet>& sets) {
  std::vector<SlotSet> disjoint_sets;
  SlotSet covered_slots;
  for (const SlotSet& set : sets) {
    SlotSet merged = set;
    if (covered_slots.overlaps(set)) {
      const auto overlapping = std::ranges::partition(
          disjoint_sets, [&](const SlotSet& other) { return !other.overlaps(set); });
      for (const SlotSet& other : overlapping) {
        merged.insert_set(other);
      }
      disjoint_sets.erase(overlapping.begin(), overlapping.end());
    }
    covered_slots.insert_set(set);
    disjoint_sets.push_back(std::move(merged));
  }
  return disjoint_sets;
}

std::map<ShardId, uint64_t> compute_shard_weights(const RebalanceInput& input,
                                                  const std::vector<MigrationJob>& jobs) {
  std::map<ShardId, uint64_t> weights;
  for (const ShardId id : input.shard_ids) {
    weights[id] = 0;
  }
  for (const SlotUsage& usage : input.slots) {
    weights[usage.owner] += usage.weight;
  }
  for (const MigrationJob& job : jobs) {
    for (const Slot slot : job.slots.list_slots()) {
      weights[job.source_id] -= input.slots[slot.value].weight;
      weights[job.target_id] += input.slots[slot.value].weight;
    }
  }
  return weights;
}

}  // namespace slotkv
