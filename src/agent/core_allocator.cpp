#include "agent/core_allocator.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace slotkv {
namespace {

constexpr double kMaxLoadPerCore = 0.75;
constexpr double kTargetLoadPerCore = 0.64;
// A core with more of other work is exchanged.
constexpr double kMaxForeignLoad = 0.25;

}  // namespace

const CoreSet& CoreAllocator::select_cores(const CoreSet& permitted_cores,
                                           std::span<const double> core_loads, double own_load) {
  cores_ &= permitted_cores;
  const size_t old_count = cores_.count();
  const auto min_count = static_cast<size_t>(std::ceil(own_load / kMaxLoadPerCore));
  const size_t count = std::clamp(old_count, min_count,
                                  static_cast<size_t>(std::ceil(own_load / kTargetLoadPerCore)));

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
  if (count > 0 && count < candidates.size() && candidates[count - 1].first < 2 * kMaxForeignLoad) {
    for (size_t index = 0; index < count; ++index) {
      cores_.set(candidates[index].second);
    }
  }
  return cores_;
}

}  // namespace slotkv
