#pragma once

#include <optional>

#include "util/clock.h"

namespace slotkv {

// Gives the forwarded writes of one migration a progress deadline. The copy advances only after a
// chunk has emptied their backlog. If no chunk does, the writers are throttled, and if that does
// not shrink the backlog either, the job must fail. See journal/progress-deadlines.md.
class BacklogMonitor {
 public:
  // `backlog_bytes` remain after a chunk was read. Returns false if throttling has not shrunk the
  // backlog by a quarter within `timeout`.
  [[nodiscard]] bool record_chunk(MonotonicTime now, size_t backlog_bytes, Duration timeout);
  bool is_throttling(MonotonicTime now) const { return is_outrun_ || now < throttle_end_time_; }

 private:
  struct Sample {
    MonotonicTime time;
    size_t backlog_bytes = 0;
  };

  std::optional<Sample> baseline_;  // Absent if the last chunk has emptied the backlog.
  bool is_outrun_ = false;          // The backlog has grown since it was last empty.
  MonotonicTime throttle_end_time_ = MonotonicTime::min();
  // The throttling outlasts the backlog by this time, so that the copy advances. Each relapse
  // doubles it.
  Duration copy_interval_ = 2s;
};

}  // namespace slotkv
