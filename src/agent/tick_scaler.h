#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "util/clock.h"

namespace slotkv {

// Batches whose replies have been released, and the time for which they were held.
struct CommitTotals {
  uint64_t count = 0;
  Duration duration{};
};

// Lengthens the tick where commits are slow anyway, because of the network, the disk or overload.
// A host's CPU time follows its ticks more than its requests.
//
// Long ticks delay commits themselves. So each cycle measures them in a window of base ticks, and
// no choice depends on the previous one. See journal/adaptive-tick.md.
class TickScaler {
 public:
  static constexpr int kMaxFactor = 4;

  explicit TickScaler(Duration base_interval) : base_interval_(base_interval) {}

  void record_commits(CommitTotals commits);
  // Changes nothing unless commits were recorded since the last call.
  void finish_window(MonotonicTime now);
  // Returns to base ticks for a while, because longer ones have lowered the request rate.
  void back_off(MonotonicTime now);

  // A power of two, so that the long ticks of one host coincide with ticks of all others.
  int get_factor() const { return std::ranges::min(recent_factors_); }

 private:
  Duration base_interval_;
  CommitTotals window_;
  std::array<int, 3> recent_factors_{1, 1, 1};  // So a stall in one window lengthens no tick.
  MonotonicTime backoff_end_time_ = MonotonicTime::min();
};

}  // namespace slotkv
