#include "placement/slow_host_history.h"

#include <algorithm>
#include <set>

namespace slotkv {
namespace {

constexpr Duration kPeriodLifetime = 600s;
constexpr int kMaxDoublingCount = 6;

}  // namespace

void SlowHostHistory::record_map(const ClusterMap& map, MonotonicTime now) {
  std::set<std::string_view> hosts;
  for (const auto& [id, shard] : map.get_shards()) {
    for (const NodeRecord& node : shard.nodes) {
      if (node.is_slow) {
        hosts.insert(node.get_host());
      }
    }
  }
  std::erase_if(periods_,
                [&](const SlowPeriod& period) { return period.end_time < now - kPeriodLifetime; });
  for (SlowPeriod& period : periods_) {
    if (period.end_time == MonotonicTime::max() && hosts.erase(period.host) == 0) {
      period.end_time = now;
    }
  }
  for (const std::string_view host : hosts) {
    periods_.push_back({std::string(host)});
  }
}

bool SlowHostHistory::is_relapse_likely(std::string_view host, MonotonicTime now,
                                        Duration base_delay) const {
  MonotonicTime end_time = MonotonicTime::min();
  int other_count = 0;
  for (const SlowPeriod& period : periods_) {
    if (period.end_time < now - kPeriodLifetime) {
      continue;
    }
    if (period.host == host) {
      end_time = std::max(end_time, period.end_time);
    } else {
      ++other_count;
    }
  }
  return other_count > 0 &&
         end_time > now - base_delay * (1 << std::min(other_count, kMaxDoublingCount));
}

}  // namespace slotkv
