#pragma once

// Process-wide resources: descriptors, signals, usage counters and the PID file.

#include <csignal>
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

uint64_t generate_random_seed();

sigset_t make_signal_set(std::initializer_list<int> signal_numbers);

// Blocks SIGHUP, which would end the process. Call it before starting threads.
void block_hangup_signal();
void wait_for_hangup_signal();
// Starts a thread that calls `handler` at each SIGHUP, which every thread must block.
Result<std::jthread> start_hangup_handler(std::function<void()> handler);

// For a thread that starts before block_termination_signals, and must never receive SIGTERM.
Result<std::jthread> start_thread_with_blocked_signals(
    std::function<void(const std::stop_token&)> run);

ProcessUsage read_process_usage();

// Replaces the file atomically, so that a reader never finds it empty.
Status write_pid_file(const std::string& path);

}  // namespace slotkv
