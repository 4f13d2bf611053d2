#include "agent/core_allocator.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <vector>

namespace slotkv {
namespace {

// The work of a tick arrives at once, so a higher load raises the latency.
constexpr double kMaxLoadPerCore = 0.37;
constexpr double kTargetLoadPerCore = 0.32;
// With more load on every permitted core, the kernel balances the nodes.
constexpr double kSaturatedLoadPerCore = 0.7;
// A core with more of other work is exchanged.
constexpr double kMaxForeignLoad = 0.25;
// Nodes move only to take this much load from the busiest core.
constexpr double kMinLoadReduction = 0.1;
// Spreads the nodes whose load is not known yet.
constexpr double kMinNodeLoad = 0.01;

using CoreLoads = std::map<size_t, double>;

double find_max_load(const CoreLoads& loads) {
  return std::ranges::max_element(loads, {}, &CoreLoads::value_type::second)->second;
}

}  // namespace

const CoreSet& CoreAllocator::select_cores(const CoreSet& permitted_cores,
                                           std::span<const double> core_loads, double own_load) {
  cores_ &= permitted_cores;
  const size_t old_count = cores_.count();
  const auto min_count = static_cast<size_t>(std::ceil(own_load / kMaxLoadPerCore));
  const auto max_count = static_cast<size_t>(std::ceil(own_load / kTargetLoadPerCore));
  const size_t count =
      std::min(std::clamp(old_count, min_count, max_count), permitted_cores.count());

  // Other agents on this machine see the same loads, so chance must separate their choices.
  double foreign_load = -own_load;
  std::vector<std::pair<double, size_t>> candidates;
  for (size_t core = 0; core < std::min(core_loads.size(), cores_.size()); ++core) {
    foreign_load += cores_[core] ? core_loads[core] : 0;
    if (permitted_cores[core]) {
      candidates.emplace_back(
          core_loads[core] + 0.001 * static_cast<double>(random_.draw_below(100)), core);
    }
  }
  const bool keeps_cores =
      foreign_load <= kMaxForeignLoad * static_cast<double>(old_count) || random_.draw_boolean(0.5);
  for (auto& [load, core] : candidates) {
    if (cores_[core]) {
      load = keeps_cores ? load - 2 : load - own_load / static_cast<double>(old_count);
    } else if (old_count == 0) {
      load -= own_load / static_cast<double>(candidates.size());
    }
  }
  std::ranges::sort(candidates);
  cores_.reset();
  if (count > 0 && count <= candidates.size() &&
      own_load <= kSaturatedLoadPerCore * static_cast<double>(count) &&
      candidates[count - 1].first < 2 * kMaxForeignLoad) {
    for (size_t index = 0; index < count; ++index) {
      cores_.set(candidates[index].second);
    }
  }
  return cores_;
}

void assign_cores(const CoreSet& cores, std::span<CoreAssignment> assignments) {
  CoreLoads new_loads;
  for (size_t core = 0; core < cores.size(); ++core) {
    if (cores[core]) {
      new_loads[core] = 0;
    }
  }
  CoreLoads old_loads = new_loads;
  bool is_assignment_valid = cores.any();
  std::vector<std::pair<CoreAssignment*, std::optional<size_t>>> new_cores;
  for (CoreAssignment& assignment : assignments) {
    if (assignment.core && cores[*assignment.core]) {
      old_loads[*assignment.core] += assignment.load;
    } else {
      is_assignment_valid = false;
    }
    new_cores.emplace_back(&assignment, std::nullopt);
  }

  // The busiest nodes come first. They are the primaries, which also run at the same time.
  std::ranges::sort(new_cores, {},
                    [](const auto& entry) { return std::pair(-entry.first->load, entry.first); });
  for (auto& [assignment, core] : new_cores) {
    if (const auto least_loaded =
            std::ranges::min_element(new_loads, {}, &CoreLoads::value_type::second);
        least_loaded != new_loads.end()) {
      core = least_loaded->first;
      least_loaded->second += std::max(assignment->load, kMinNodeLoad);
    }
  }
  if (!is_assignment_valid ||
      find_max_load(old_loads) - find_max_load(new_loads) >= kMinLoadReduction) {
    for (const auto& [assignment, core] : new_cores) {
      assignment->core = core;
    }
  }
}

}  // namespace slotkv
