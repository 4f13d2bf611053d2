#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <set>

#include "support/test_disk.h"
#include "wal/disk_scheduler.h"

namespace slotkv {

// The disks of a simulated machine, on which servers with several nodes run.
struct TestHost {
  explicit TestHost(uint64_t seed = 1) : random(seed) {}

  // Creates the directory if it is missing.
  MemoryFileSystem& get_directory(const std::string& path);
  Result<std::shared_ptr<FileSystem>> open_directory(const std::string& path,
                                                     DirectoryAccess access);
  // No server may be running.
  void lose_power();

  Random random;
  LogOptions options = {
      .min_segment_bytes = 256, .max_segment_bytes = 1024, .max_recycled_segment_count = 2};
  std::map<std::string, MemoryFileSystem> directories;
  std::map<std::string, MemoryMarkerStore> markers;
  std::set<std::string> locked_paths;
};

// The disk side of a server process. Destroying it is a crash.
class TestServer final : private DiskExecutor {
 public:
  struct Node {
    Node(TestHost& host, const std::string& path, CommonLog& log)
        : directory(host.get_directory(path), path, host.markers[path], log, host.random()) {}

    DataDirectory directory;
    NodeDiskQueue queue{directory};
    RecordingLoader loaded;
    size_t quarantine_count = 0;
    std::deque<DiskCompletion> completions;
  };

  TestServer(TestHost& host, const std::string& log_path);
  ~TestServer() override;

  Result<Node*> add_node(const std::string& path);
  // The node disappears once its tasks have run. `status` then has the result.
  void remove_node(const std::string& path, Status* status = nullptr);
  // Null if it does not run.
  Node* find_node(const std::string& path);

  CommonLog& get_log() { return log_; }
  DiskScheduler& get_scheduler() { return scheduler_; }
  // Their I/O does not run.
  std::set<DiskTaskKind>& get_stalled_kinds() { return stalled_kinds_; }
  size_t count_started_tasks(DiskTaskKind kind) { return started_counts_[kind]; }
  // Runs the I/O of a random task or finishes one. Returns false if there is none.
  bool run_step();
  // Also starts the group commits, and the maintenance that completions ask for.
  void run_until_idle();
  // Submits `request`, and returns its status or an error if it cannot complete.
  Status run_request(const std::string& path, DiskRequest request);

 private:
  struct PendingTask {
    DiskTask task;
    bool has_run = false;
  };

  void start_task(DiskTask task) override;

  TestHost& host_;
  CommonLog log_;
  std::map<std::string, Node> nodes_;
  DiskScheduler scheduler_{log_, *this};
  std::list<PendingTask> tasks_;
  std::set<DiskTaskKind> stalled_kinds_;
  std::map<DiskTaskKind, size_t> started_counts_;
};

}  // namespace slotkv
