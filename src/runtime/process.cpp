#include "runtime/process.h"

#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "util/text_file.h"
#include "util/thread_start.h"

namespace slotkv {
namespace {

Duration to_duration(timeval time) {
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_usec);
}

}  // namespace

sigset_t make_signal_set(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : signal_numbers) {
    ::sigaddset(&signals, signal_number);
  }
  return signals;
}

Result<DescriptorBudget> divide_descriptors(uint64_t descriptor_limit) {
  constexpr uint64_t kMinDescriptorLimit = 64;
  constexpr uint64_t kReservedCount = 32;  // Data files, listeners, the poller and name lookups.
  constexpr uint64_t kMaxPeerLinkCount = 4096;
  if (descriptor_limit < kMinDescriptorLimit) {
    return make_error("the descriptor limit (ulimit -n) is {}, but must be at least {}",
                      descriptor_limit, kMinDescriptorLimit);
  }
  const uint64_t peer_link_count = std::min(descriptor_limit / 4, kMaxPeerLinkCount);
  return DescriptorBudget{.max_client_count = descriptor_limit - kReservedCount - peer_link_count,
                          .max_peer_link_count = peer_link_count};
}

uint64_t generate_random_seed() {
  uint64_t seed = 0;
  SLOTKV_CHECK(::getentropy(&seed, sizeof(seed)) == 0);
  return seed;
}

void block_hangup_signal() {
  const sigset_t signals = make_signal_set({SIGHUP});
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

void wait_for_hangup_signal() {
  const sigset_t signals = make_signal_set({SIGHUP});
  int signal_number = 0;
  SLOTKV_CHECK(::sigwait(&signals, &signal_number) == 0);
}

Result<std::jthread> start_thread_with_blocked_signals(
    std::function<void(const std::stop_token&)> run) {
  sigset_t all_signals;
  sigset_t previous_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  Result<std::jthread> thread = try_start_thread([&] { return std::jthread(std::move(run)); });
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return thread;
}

Result<std::jthread> start_hangup_handler(std::function<void()> handler) {
  return start_thread_with_blocked_signals(
      [handle = std::move(handler)](const std::stop_token& stop_token) {
        const std::stop_callback wake_thread(stop_token, [] { ::kill(::getpid(), SIGHUP); });
        for (wait_for_hangup_signal(); !stop_token.stop_requested(); wait_for_hangup_signal()) {
          handle();
        }
      });
}

ProcessUsage read_process_usage() {
  rusage usage = {};
  ::getrusage(RUSAGE_SELF, &usage);
  uint64_t virtual_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return {.process_id = ::getpid(),
          .resident_bytes = resident_page_count * ::sysconf(_SC_PAGESIZE),
          .user_cpu_time = to_duration(usage.ru_utime),
          .system_cpu_time = to_duration(usage.ru_stime)};
}

Status write_pid_file(const std::string& path) {
  if (const Status status = replace_process_file(path, format_text("{}\n", ::getpid())); !status) {
    return make_error("pid-file: {}", status.get_error().message);
  }
  return {};
}

}  // namespace slotkv
