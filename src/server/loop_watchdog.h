#pragma once

#include <functional>
#include <thread>

#include "health/loop_monitor.h"

namespace slotkv {

// Starts the thread that samples the event loop of the calling thread, and that calls
// `send_busy_signals` as `monitor` decides.
std::jthread start_loop_watchdog(LoopMonitor& monitor, std::function<void()> send_busy_signals);

}  // namespace slotkv
