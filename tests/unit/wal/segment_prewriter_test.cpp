#include <gtest/gtest.h>

#include "support/test_host.h"
#include "wal/segment_format.h"

namespace slotkv {
namespace {

constexpr const char* kLogPath = "/host/log";
constexpr const char* kNodePath = "/host/node";
constexpr uint64_t kSegmentBytes = 64 * kKiB;
constexpr uint64_t kStepBytes = 2 * kKiB;

class SegmentPrewriterTest : public testing::Test, public TestHost {
 protected:
  void SetUp() override {
    options.min_segment_bytes = options.max_segment_bytes = kSegmentBytes;
    options.min_prewrite_step_bytes = kStepBytes;
    options.min_congested_batch_bytes = 400;
    options.read_clock = [this] { return now_ += write_duration_; };
    start_server();
    ASSERT_TRUE(server_->run_request(kNodePath, WriteLog{make_hard_state(1)}));
  }

  void start_server() {
    server_.emplace(*this, kLogPath);
    ASSERT_TRUE(server_->add_node(kNodePath));
  }

  void write_batches(size_t batch_count, size_t payload_bytes = 500) {
    for (; batch_count > 0; --batch_count) {
      ASSERT_TRUE(server_->run_request(
          kNodePath, make_write(++last_index_, {std::string(payload_bytes, 'x')})));
    }
  }

  std::vector<uint64_t> list_segment_numbers() {
    return find_file_numbers(kSegmentFile, *get_directory(kLogPath).list_names());
  }

  uint64_t get_file_bytes(const std::string& name) {
    const Result<std::unique_ptr<File>> file = get_directory(kLogPath).open_file(name, {});
    return file ? *(*file)->get_size() : 0;
  }

  // Returns the size of the next segment at the moment at which it gets its name.
  uint64_t write_until_next_segment(size_t payload_bytes) {
    for (const size_t old_count = list_segment_numbers().size();
         list_segment_numbers().size() == old_count && !HasFailure();) {
      write_batches(1, payload_bytes);
    }
    return get_file_bytes(format_file_name(kSegmentFile, list_segment_numbers().back()));
  }

  void expect_all_entries_after_power_loss() {
    server_.reset();
    lose_power();
    start_server();
    EXPECT_EQ(server_->find_node(kNodePath)->loaded.contents.get_last_index(), last_index_);
  }

  MonotonicTime now_;
  Duration write_duration_ = 1us;
  uint64_t last_index_ = 0;
  std::optional<TestServer> server_;
};

TEST_F(SegmentPrewriterTest, WritesAtMostOneStepPerBatchAndFinishesBeforeTheSegmentIsFull) {
  uint64_t old_bytes = 0;
  while (list_segment_numbers().size() == 1) {
    const uint64_t byte_count = get_file_bytes(kTemporarySegmentName);
    ASSERT_LE(byte_count, old_bytes + kStepBytes);
    old_bytes = byte_count;
    ASSERT_NO_FATAL_FAILURE(write_batches(1));
  }
  EXPECT_EQ(old_bytes, kSegmentBytes - kStepBytes);
  write_batches(500);
  for (const uint64_t number : list_segment_numbers()) {
    EXPECT_EQ(get_file_bytes(format_file_name(kSegmentFile, number)), kSegmentBytes) << number;
  }
}

TEST_F(SegmentPrewriterTest, StartsAgainAfterAPowerLossBetweenSteps) {
  write_batches(50);
  ASSERT_GT(get_file_bytes(kTemporarySegmentName), kStepBytes);
  expect_all_entries_after_power_loss();
  EXPECT_EQ(write_until_next_segment(500), kSegmentBytes);
  write_batches(200);
  expect_all_entries_after_power_loss();
}

TEST_F(SegmentPrewriterTest, FreesItsFileOnAFullDiskAndStartsAgain) {
  write_batches(10);
  ASSERT_GT(get_file_bytes(kTemporarySegmentName), 0);
  get_directory(kLogPath).get_faults().is_full = true;
  write_batches(10);
  EXPECT_EQ(get_file_bytes(kTemporarySegmentName), 0);
  get_directory(kLogPath).get_faults().is_full = false;
  EXPECT_EQ(write_until_next_segment(500), kSegmentBytes);
  expect_all_entries_after_power_loss();
}

TEST_F(SegmentPrewriterTest, OmitsZerosOnlyForLargeBatchesOnACongestedDevice) {
  EXPECT_EQ(write_until_next_segment(500), kSegmentBytes);
  write_duration_ = 100us;  // Too short for a queue in a device.
  write_until_next_segment(500);
  EXPECT_EQ(write_until_next_segment(500), kSegmentBytes);
  write_duration_ = 500us;
  write_until_next_segment(500);
  EXPECT_EQ(write_until_next_segment(500), kSegmentHeaderBytes);
  write_until_next_segment(10);
  EXPECT_EQ(write_until_next_segment(10), kSegmentBytes);
  write_duration_ = 1us;
  write_until_next_segment(500);
  EXPECT_EQ(write_until_next_segment(500), kSegmentBytes);
  expect_all_entries_after_power_loss();
}

}  // namespace
}  // namespace slotkv
