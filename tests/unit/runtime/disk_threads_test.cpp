#include "runtime/disk_threads.h"

#include <gtest/gtest.h>

#include "support/temporary_directory.h"
#include "support/test_disk.h"
#include "wal/posix_file_system.h"

namespace slotkv {
namespace {

// Returns once `count` requests have completed. A lost wake-up makes the poll time out.
void wait_for_completions(DiskThreads& disk, Poller& poller, size_t count) {
  while (count > 0) {
    if (disk.prepare_to_block()) {
      ASSERT_EQ(poller.wait_for_events(60s).size(), 1);
    }
    for (const DiskCompletion& completion : disk.take_completions()) {
      ASSERT_TRUE(completion.status) << completion.status.get_error().message;
      --count;
    }
  }
}

TEST(DiskThreadsTest, RunsBothLanesConcurrentlyOnRealFiles) {
  const TemporaryDirectory path;
  const std::unique_ptr<FileSystem> file_system = *open_posix_file_system(path.get_path());
  MemoryMarkerStore marker_store;
  const LogOptions options = {.min_segment_bytes = 4 * kKiB, .max_segment_bytes = 8 * kKiB};
  const std::string payload(3000, 'x');
  RecordingLoader loader;
  {
    DataDirectory directory(*file_system, marker_store, options, /*random_seed=*/1);
    ASSERT_TRUE(directory.load_contents(loader));
    Poller poller = *Poller::create();
    DiskThreads disk(directory);
    disk.submit_request(WriteLog{make_hard_state(1)});
    ASSERT_TRUE(disk.start_threads(poller));
    wait_for_completions(disk, poller, 1);

    for (uint64_t index = 0; index < 40; index += 2) {
      disk.submit_request(BeginCheckpoint{});
      disk.submit_request(FinishCheckpoint{{.position = {.index = LogIndex{index}}}});
      disk.submit_request(make_write(index + 1, {payload}));
      wait_for_completions(disk, poller, 3);
      disk.submit_request(MaintainFiles{});
      disk.submit_request(ActivateCheckpoint{});
      disk.submit_request(make_write(index + 2, {payload}));
      wait_for_completions(disk, poller, 3);
    }
  }
  ASSERT_TRUE(
      DataDirectory(*file_system, marker_store, options, /*random_seed=*/2).load_contents(loader));
  EXPECT_EQ(loader.contents, (LogContents{{}, 38, {payload, payload}}));
  EXPECT_EQ(loader.trust, DiskTrust::kVerified);
}

}  // namespace
}  // namespace slotkv
