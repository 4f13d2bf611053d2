#pragma once

#include <functional>

#include "util/clock.h"
#include "util/result.h"

namespace slotkv::cli {

// Calls `attempt`, with exponential backoff, until it succeeds. Fails with its last error after
// `timeout`, or with the error of `check_precondition`, which is called after each failed attempt.
// Prints the latest error periodically during a long wait.
Status retry_until_success(Duration timeout, const std::function<Status()>& attempt,
                           const std::function<Status()>& check_precondition = nullptr);

}  // namespace slotkv::cli
