#include "node/directory_prober.h"

#include <utility>

namespace slotkv {
namespace {

constexpr Duration kSampleInterval = 200ms;
constexpr Duration kProbeInterval = 5s;
// A probe can wait behind checkpoints, which a log write on another disk does not.
constexpr int kStallTimeoutMultiplier = 5;

}  // namespace

DirectoryProber::DirectoryProber(DiskQueue& disk, Duration disk_stall_timeout)
    : disk_(disk), stall_timeout_(kStallTimeoutMultiplier * disk_stall_timeout) {}

void DirectoryProber::run_timers(MonotonicTime now, bool is_serving) {
  if (now - kSampleInterval < sample_time_) [[likely]] {
    return;
  }
  sample_time_ = now;
  const DirectoryProbeState state = disk_.get_probe_state();
  // A probe that waits for those of the server's other nodes has not stalled while they complete.
  const bool has_progress =
      std::exchange(server_probe_count_, state.server_probe_count) != state.server_probe_count;
  stall_time_ = state.is_pending && !has_progress ? stall_time_ + kSampleInterval : Duration{};
  has_fault_ = stall_time_ >= stall_timeout_ || !state.status;
  idle_time_ += kSampleInterval;
  if (!state.is_pending && ((is_serving && idle_time_ >= kProbeInterval) || !state.status)) {
    idle_time_ = {};
    disk_.request_probe();
  }
}

std::string DirectoryProber::describe_problem() const {
  const DirectoryProbeState state = disk_.get_probe_state();
  if (state.is_pending && stall_time_ >= stall_timeout_) {
    return format_text("a write to a data directory of this server has stalled for {} s",
                       stall_time_ / 1s);
  }
  return state.status ? ""
                      : "writes to the data directory fail: " + state.status.get_error().message;
}

}  // namespace slotkv
