#pragma once

#include <system_error>
#include <type_traits>

#include "util/result.h"

namespace slotkv {

// Returns the result of `start`, which starts a thread. That throws at a limit such as pids.max,
// which must not end a process that serves.
template <typename Function>
Result<std::invoke_result_t<Function>> try_start_thread(Function start) {
  try {
    return start();
  } catch (const std::system_error& error) {
    return make_error("cannot start a thread: {}", error.what());
  }
}

}  // namespace slotkv
