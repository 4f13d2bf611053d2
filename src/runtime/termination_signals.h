#pragma once

// SIGTERM and SIGINT. The first asks the event loop to stop. The second ends the process at once,
// whatever the loop is doing.

#include <string>
#include <string_view>

#include "runtime/poller.h"

namespace slotkv {

// Call it before starting threads, which inherit the mask.
void block_termination_signals();
// Handles the signals on the calling thread. The first becomes one event of EventSource::kSignal.
// The second retires `pid_file`.
Status handle_termination_signals(Poller& poller, const std::string& pid_file);
std::string_view get_termination_signal_name();
// Lets the signals end the process again. Returns whether one has arrived before.
bool restore_termination_signals();

}  // namespace slotkv
