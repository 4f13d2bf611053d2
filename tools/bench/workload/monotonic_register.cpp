#include "bench/workload/monotonic_register.h"

#include <algorithm>

#include "util/text.h"

namespace slotkv::bench {

void MonotonicRegister::begin_write(LogicalTime now) {
  ++issued_;
  issued_at_ = now;
}

void MonotonicRegister::finish_write(Outcome outcome, LogicalTime now) {
  if (outcome == Outcome::kCompleted) {
    raise_committed(++acknowledged_, now);
  } else if (outcome == Outcome::kFailed) {
    --issued_;
    issued_at_ = 0;  // The cancelled write may have been the latest.
  }
}

std::optional<Violation> MonotonicRegister::observe_value(uint64_t value, uint32_t minimum,
                                                          ConnectionHistory& history,
                                                          LogicalTime now) {
  if (value > issued_) {
    return Violation::kPhantomWrite;
  }
  if (value < minimum) {
    return Violation::kLostWrite;
  }
  // A connection shows a growing prefix of its shard's log. So once it has shown a write to any
  // key, it must show every write that had committed before that one began.
  const bool misses_earlier_write = value < committed_ && committed_at_ < history.observed_time;
  const bool has_decreased = value < last_value_ && last_connection_id_ == history.connection_id;
  if (misses_earlier_write || has_decreased) {
    return Violation::kBackwardRead;
  }
  last_value_ = value;
  last_connection_id_ = history.connection_id;
  raise_committed(value, now);
  if (value == issued_) {
    history.observed_time = std::max(history.observed_time, issued_at_);
  }
  return std::nullopt;
}

std::string MonotonicRegister::describe_state(uint32_t minimum) const {
  return format_text("minimum={} committed={} issued={} last_value={}", minimum, committed_,
                     issued_, last_value_);
}

void MonotonicRegister::raise_committed(uint32_t value, LogicalTime now) {
  if (value > committed_) {
    committed_ = value;
    committed_at_ = now;
  }
}

}  // namespace slotkv::bench
