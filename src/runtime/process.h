#pragma once

// Process-wide resources: descriptors, signals, usage counters and the PID file.

#include <functional>
#include <string>
#include <thread>

#include "util/file_descriptor.h"
#include "util/process_monitor.h"
#include "util/result.h"

namespace slotkv {

// Clients, peers and the disk each have their own share, so that none can starve another.
struct DescriptorBudget {
  size_t max_client_count = 0;
  size_t max_peer_link_count = 0;
};

Result<DescriptorBudget> divide_descriptors(uint64_t descriptor_limit);

// Blocks SIGHUP, which would end the process. Call it before starting threads.
void block_hangup_signal();
void wait_for_hangup_signal();

// For a thread that starts before block_termination_signals, and must never receive SIGTERM.
std::jthread start_thread_with_blocked_signals(std::function<void(const std::stop_token&)> run);

class SystemProcessMonitor final : public ProcessMonitor {
 public:
  ProcessUsage read_process_usage() override;
  MonotonicTime read_time() override { return read_monotonic_clock(); }
};

// Replaces the file atomically, so that a reader never finds it empty.
Status write_pid_file(const std::string& path);

}  // namespace slotkv
