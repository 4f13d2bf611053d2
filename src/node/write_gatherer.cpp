#include "node/write_gatherer.h"

#include <algorithm>
#include <utility>

namespace slotkv {
namespace {

// In equilibrium, the deadline precedes the last append in one of kMissStepCount + 1 ticks.
constexpr int kMissStepCount = 15;
constexpr int kStepsPerInterval = 500;

}  // namespace

void WriteGatherer::record_append(MonotonicTime append_time) {
  has_late_append_ |= append_time > ticks_.get_time() + deadline_phase_ &&
                      append_time < ticks_.get_next_time() - get_early_margin();
}

void WriteGatherer::finish_tick() {
  const Duration step = ticks_.get_interval() / kStepsPerInterval;
  const bool was_missed = std::exchange(has_late_append_, false);
  deadline_phase_ = std::clamp(deadline_phase_ + (was_missed ? kMissStepCount * step : -step),
                               Duration{}, ticks_.get_interval() - get_early_margin());
  is_earlier_tick_written_ = is_tick_written_;
  is_tick_written_ = false;
}

bool WriteGatherer::is_append_expected(MonotonicTime append_time) const {
  const MonotonicTime start_time = ticks_.get_time() - get_early_margin();
  return append_time < start_time && append_time >= start_time - ticks_.get_interval();
}

MonotonicTime WriteGatherer::get_gather_end(MonotonicTime now, bool is_append_expected) const {
  return is_append_expected ? ticks_.get_time() + deadline_phase_ : now;
}

MonotonicTime WriteGatherer::get_write_time(MonotonicTime now, bool is_append_expected) const {
  if (!is_earlier_tick_written_) {
    return now;
  }
  if (!is_tick_written_) {
    return get_gather_end(now, is_append_expected);
  }
  // A write for late entries must not delay that of the next tick.
  return now < ticks_.get_next_time() - ticks_.get_interval() / 4 ? now : ticks_.get_next_time();
}

void WriteGatherer::record_write(MonotonicTime now, bool is_append_expected) {
  is_earlier_tick_written_ = true;
  is_tick_written_ |= now >= get_gather_end(now, is_append_expected);
}

}  // namespace slotkv
