#pragma once

#include <future>
#include <utility>

namespace slotkv {

// Runs `read` on another thread if `reads_ahead` and one can start, and otherwise when its result
// is requested.
template <typename Function>
auto start_read(bool reads_ahead, Function read) {
  return std::async(
      reads_ahead ? std::launch::async | std::launch::deferred : std::launch::deferred,
      std::move(read));
}

}  // namespace slotkv
