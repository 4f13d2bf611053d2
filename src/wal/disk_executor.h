#pragma once

#include <cstdint>
#include <functional>

namespace slotkv {

// Tasks of different kinds must not wait for each other.
enum class DiskTaskKind : uint8_t {
  kCommit,       // The group commit. There is one at a time.
  kState,        // A write of one node's state files.
  kCheckpoint,   // A write to one node's checkpoint.
  kMaintenance,  // The removal and preparation of files.
  kExport,       // A copy of one node's entries from the common log to its own directory.
};
inline constexpr size_t kDiskTaskKindCount = 5;

struct DiskTask {
  DiskTaskKind kind = DiskTaskKind::kCommit;
  std::function<void()> run_io;  // Blocks. It may run on any thread.
  // Runs afterwards on the event loop. It delivers completions and may start further tasks.
  std::function<void()> finish_task;
};

// Runs tasks concurrently and in any order: on threads in a server, and as events in a simulation.
class DiskExecutor {
 public:
  virtual ~DiskExecutor() = default;
  // Never blocks, and calls neither function of `task` before it returns.
  virtual void start_task(DiskTask task) = 0;
};

}  // namespace slotkv
