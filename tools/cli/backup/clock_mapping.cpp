#include "cli/backup/clock_mapping.h"

#include <algorithm>

namespace slotkv::cli {
namespace {

// Two correct clocks diverge by at most one part in this.
constexpr int kClockDriftDivisor = 10'000;

}  // namespace

void ClockMapping::add_sample(MonotonicTime node_time, MonotonicTime send_time,
                              MonotonicTime receive_time) {
  Sample sample{node_time, send_time - node_time, receive_time - node_time};
  if (!samples_.empty() && node_time <= samples_.back().node_time) {
    samples_.clear();
  }
  if (!samples_.empty()) {
    const Sample& previous = samples_.back();
    const Duration drift = (node_time - previous.node_time) / kClockDriftDivisor + 1us;
    const Sample intersection{node_time, std::max(sample.min_offset, previous.min_offset - drift),
                              std::min(sample.max_offset, previous.max_offset + drift)};
    // Otherwise one of the clocks has had a wrong rate.
    if (intersection.min_offset <= intersection.max_offset) {
      sample = intersection;
    }
  }
  samples_.push_back(sample);
}

MonotonicTime ClockMapping::convert_time(MonotonicTime node_time) const {
  if (samples_.empty()) {
    return node_time;
  }
  const auto next = std::ranges::lower_bound(samples_, node_time, {}, &Sample::node_time);
  if (next == samples_.begin() || next == samples_.end()) {
    return node_time + (next == samples_.end() ? samples_.back() : *next).get_offset();
  }
  const Sample& previous = next[-1];
  const double fraction = std::chrono::duration<double>(node_time - previous.node_time) /
                          (next->node_time - previous.node_time);
  return node_time + previous.get_offset() +
         std::chrono::round<Duration>(fraction * (next->get_offset() - previous.get_offset()));
}

void ClockMapping::discard_samples_before(MonotonicTime node_time) {
  while (samples_.size() > 1 && samples_[1].node_time <= node_time) {
    samples_.pop_front();
  }
}

}  // namespace slotkv::cli
