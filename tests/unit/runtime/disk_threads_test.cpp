#include "runtime/disk_threads.h"

#include <gtest/gtest.h>

#include <future>

#include "support/temporary_directory.h"
#include "support/test_disk.h"
#include "wal/disk_scheduler.h"
#include "wal/posix_file_system.h"

namespace slotkv {
namespace {

TEST(DiskThreadsTest, RunsBothLanesConcurrentlyOnRealFiles) {
  const TemporaryDirectory path;
  const std::unique_ptr<FileSystem> file_system = *open_posix_file_system(path.get_path());
  MemoryMarkerStore marker_store;
  const LogOptions options = {.min_segment_bytes = 4 * kKiB, .max_segment_bytes = 8 * kKiB};
  const std::string payload(3000, 'x');
  RecordingLoader loader;
  {
    CommonLog log(*file_system, path.get_path(), open_posix_directory, options, /*random_seed=*/1);
    DataDirectory directory(*file_system, path.get_path(), marker_store, log, /*random_seed=*/2);
    NodeDiskQueue disk(directory);
    disk.submit_request(WriteLog{make_hard_state(1)});
    ASSERT_TRUE(directory.load_contents(loader));
    Poller poller = *Poller::create();
    DiskThreads threads;
    ASSERT_TRUE(threads.attach_poller(poller));
    DiskScheduler scheduler(log, threads);
    size_t completion_count = 0;
    scheduler.add_node(disk, [&](const DiskCompletion& completion) {
      EXPECT_TRUE(completion.status) << completion.status.get_error().message;
      ++completion_count;
    });
    // A lost wake-up makes the poll time out.
    const auto wait_for_completions = [&](size_t count) {
      for (completion_count = 0; completion_count < count; threads.deliver_completions()) {
        scheduler.start_log_write();
        if (threads.prepare_to_block()) {
          ASSERT_EQ(poller.wait_for_events(60s).size(), 1);
        }
      }
    };
    wait_for_completions(1);

    for (uint64_t index = 0; index < 40; index += 2) {
      disk.submit_request(BeginCheckpoint{});
      disk.submit_request(FinishCheckpoint{{.position = {.index = LogIndex{index}}}});
      disk.submit_request(make_write(index + 1, {payload}));
      wait_for_completions(3);
      disk.submit_request(MaintainFiles{});
      disk.submit_request(ActivateCheckpoint{});
      disk.submit_request(make_write(index + 2, {payload}));
      wait_for_completions(3);
    }
  }
  CommonLog log(*file_system, path.get_path(), open_posix_directory, options, /*random_seed=*/3);
  ASSERT_TRUE(DataDirectory(*file_system, path.get_path(), marker_store, log, /*random_seed=*/4)
                  .load_contents(loader));
  EXPECT_EQ(loader.contents, (LogContents{{}, 38, {payload, payload}}));
  EXPECT_EQ(loader.trust, DiskTrust::kVerified);
}

struct PosixNode {
  PosixNode(const std::string& path, CommonLog& log, uint64_t random_seed)
      : file_system(*open_posix_file_system(path)),
        directory(*file_system, path, marker_store, log, random_seed) {}

  std::unique_ptr<FileSystem> file_system;
  MemoryMarkerStore marker_store;
  DataDirectory directory;
  NodeDiskQueue queue{directory};
  RecordingLoader loaded;
};

// A server whose nodes load in parallel. Destroying it is a crash.
class PosixServer {
 public:
  static constexpr size_t kNodeCount = 4;

  PosixServer(const std::string& path, const std::string& log_name, uint64_t random_seed)
      : file_system_(*open_posix_file_system(path + "/" + log_name)),
        log_(*file_system_, path + "/" + log_name, open_posix_directory,
             {.min_segment_bytes = 4 * kKiB, .max_segment_bytes = 8 * kKiB, .reads_ahead = true},
             random_seed) {
    SLOTKV_CHECK(threads_.attach_poller(poller_));
    std::vector<std::future<Result<LoadOutcome>>> loads;
    for (size_t index = 0; index < kNodeCount; ++index) {
      PosixNode& node = nodes_.emplace_back(format_text("{}/{}", path, index), log_, ++random_seed);
      loads.push_back(std::async(std::launch::async,
                                 [&node] { return node.directory.load_contents(node.loaded); }));
    }
    for (size_t index = 0; index < kNodeCount; ++index) {
      SLOTKV_CHECK(*loads[index].get() == LoadOutcome::kLoaded);
      scheduler_.add_node(nodes_[index].queue, [this, index](const DiskCompletion& completion) {
        EXPECT_TRUE(completion.status) << completion.status.get_error().message;
        --pending_count_;
        if (completion.needs_maintenance) {
          submit_request(index, MaintainFiles{});
        }
      });
    }
  }

  const LogContents& get_loaded_contents(size_t index) { return nodes_[index].loaded.contents; }

  void submit_request(size_t index, DiskRequest request) {
    ++pending_count_;
    nodes_[index].queue.submit_request(std::move(request));
  }

  void remove_node(size_t index) {
    ++pending_count_;
    scheduler_.remove_node(nodes_[index].queue, [this](const Status& status) {
      EXPECT_TRUE(status) << status.get_error().message;
      --pending_count_;
    });
  }

  void wait_for_completions() {
    for (; pending_count_ > 0; threads_.deliver_completions()) {
      scheduler_.start_log_write();
      if (threads_.prepare_to_block()) {
        ASSERT_EQ(poller_.wait_for_events(60s).size(), 1);
      }
    }
  }

 private:
  std::unique_ptr<FileSystem> file_system_;
  CommonLog log_;
  std::deque<PosixNode> nodes_;
  Poller poller_ = *Poller::create();
  DiskScheduler scheduler_{log_, threads_};
  DiskThreads threads_;
  size_t pending_count_ = 0;
};

TEST(DiskThreadsTest, NodesKeepTheirEntriesAcrossExportsCrashesAndMoves) {
  constexpr uint64_t kWriteCount = 60;
  const TemporaryDirectory path;
  const std::string large_payload(3000, 'x');
  uint64_t last_index = 0;
  for (const char* log_name : {"first-log", "first-log", "second-log", "first-log"}) {
    PosixServer server(path.get_path(), log_name, /*random_seed=*/last_index);
    ASSERT_EQ(server.get_loaded_contents(0).get_last_index(), last_index);
    for (size_t node = 1; node < PosixServer::kNodeCount; ++node) {
      ASSERT_EQ(server.get_loaded_contents(node).payloads,
                std::vector(last_index, std::to_string(node)));
    }
    // Only the first node writes checkpoints, so the others pin the log.
    for (uint64_t count = 0; count < kWriteCount; ++count) {
      server.submit_request(0, BeginCheckpoint{});
      server.submit_request(0, FinishCheckpoint{{.position = {.index = LogIndex{last_index++}}}});
      for (size_t node = 0; node < PosixServer::kNodeCount; ++node) {
        server.submit_request(
            node, make_write(last_index, {node == 0 ? large_payload : std::to_string(node)}));
      }
      server.wait_for_completions();
      server.submit_request(0, ActivateCheckpoint{});
      server.wait_for_completions();
    }
    server.remove_node(1);
    server.wait_for_completions();
  }
  const std::vector<std::string> names =
      *(*open_posix_file_system(path.get_path() + "/first-log"))->list_names();
  EXPECT_GT(find_file_numbers(kSegmentFile, names).back(), 3 * names.size() / 2);
}

}  // namespace
}  // namespace slotkv
