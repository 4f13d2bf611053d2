#pragma once

#include <string>
#include <vector>

#include "topology/cluster_map.h"
#include "util/clock.h"

namespace slotkv {

// The recent periods in which a host had a slow member. A member's hold-off grows only with its own
// relapses. Where the hosts are slow in turn, as on shared hardware, balancing would thus return
// the primaries to each host in time for their next eviction.
class SlowHostHistory {
 public:
  // Call it after each change of the map's shards.
  void record_map(const ClusterMap& map, MonotonicTime now);
  // Whether `host` was slow within `base_delay`, doubled for each recent period of another host.
  // False if there is no such period.
  bool is_relapse_likely(std::string_view host, MonotonicTime now, Duration base_delay) const;

 private:
  struct SlowPeriod {
    std::string host;
    MonotonicTime end_time = MonotonicTime::max();
  };

  std::vector<SlowPeriod> periods_;
};

}  // namespace slotkv
