#pragma once

#include <cstdint>
#include <string>

#include "util/result.h"

namespace slotkv {

// Sends diagnostic messages to standard error, each with a UTC timestamp and its level.
void install_stderr_log();
// From now on, appends the messages within a LogScope of `port` to `path` instead.
Status open_node_log(uint16_t port, const std::string& path);

// From now on, another thread writes the messages, so that a stalled file blocks no caller. It
// drops and counts those beyond a few MiB. Call it once, before any other thread logs.
Status start_log_thread();
// Waits for that thread's backlog, for a short time at most. std::exit and a failed check call it.
void flush_log();

}  // namespace slotkv
