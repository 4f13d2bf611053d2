#pragma once

namespace slotkv {

// Sends diagnostic messages to standard error, each with a UTC timestamp and its level.
void install_stderr_log();

}  // namespace slotkv
