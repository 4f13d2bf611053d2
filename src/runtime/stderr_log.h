#pragma once

#include <cstdint>
#include <string>

#include "util/result.h"

namespace slotkv {

// Sends diagnostic messages to standard error, each with a UTC timestamp and its level.
void install_stderr_log();
// From now on, appends the messages within a LogScope of `port` to `path` instead.
Status open_node_log(uint16_t port, const std::string& path);

}  // namespace slotkv
