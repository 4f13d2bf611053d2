#pragma once

#include <string_view>

#include "util/clock.h"
#include "util/log.h"

namespace slotkv {

// Limits the rate of a warning that remote hosts can trigger.
class WarningThrottle {
 public:
  void write_warning(MonotonicTime now, std::string_view message) {
    if (now >= next_time_) {
      write_log_line(LogLevel::kWarning, message);
      next_time_ = now + 5s;
    }
  }

 private:
  MonotonicTime next_time_;
};

}  // namespace slotkv
