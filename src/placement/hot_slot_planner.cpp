#include "placement/hot_slot_planner.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "util/random.h"

namespace slotkv {

std::vector<MigrationJob> plan_hot_slot_moves(ShardId source_id, std::vector<HotUnit> units,
                                              std::vector<SpreadTarget> targets) {
  constexpr uint64_t kCpuPercentStep = 20;
  std::ranges::stable_sort(units, {}, &HotUnit::memory_bytes);
  uint64_t source_load = 0;
  for (const HotUnit& unit : units) {
    source_load += unit.load;
  }
  std::vector<MigrationJob> jobs;
  std::set<uint64_t> used_server_ids;
  for (const HotUnit& unit : units) {
    // Among similar targets each source has its own order, so simultaneous plans rarely collide.
    const auto rank_target = [&](const SpreadTarget& target) {
      const bool is_unsuitable = 2 * target.load >= unit.load ||
                                 target.load >= source_load - unit.load ||
                                 target.staging_limit_bytes < unit.memory_bytes;
      return std::tuple(is_unsuitable, used_server_ids.contains(target.server_id),
                        target.cpu_percent / kCpuPercentStep,
                        Random(source_id.value ^ target.id.value)());
    };
    const auto target = std::ranges::min_element(targets, {}, rank_target);
    if (unit.is_pinned || target == targets.end() || std::get<0>(rank_target(*target))) {
      continue;
    }
    jobs.push_back({source_id, target->id, unit.slots, unit.memory_bytes});
    source_load -= unit.load;
    used_server_ids.insert(target->server_id);
    targets.erase(target);
  }
  return jobs;
}

}  // namespace slotkv
