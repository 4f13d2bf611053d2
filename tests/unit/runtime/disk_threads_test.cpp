#include "runtime/disk_threads.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace slotkv
