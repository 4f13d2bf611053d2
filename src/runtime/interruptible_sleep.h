#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "util/clock.h"

namespace slotkv {

// Returns true after `duration`, or false as soon as a stop is requested.
inline bool sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_for(lock, stop_token, duration,
                                                 [&] { return stop_token.stop_requested(); });
}

}  // namespace slotkv
