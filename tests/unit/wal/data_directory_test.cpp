#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/test_disk.h"
#include "util/log.h"

namespace slotkv {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::StartsWith;

constexpr const char* kFirstSegment = "wal-00000001";

std::string last_log_message;

class DataDirectoryTest : public testing::Test, public TestDisk {
 protected:
  void SetUp() override {
    set_log_handler([](LogLevel, std::string_view message) { last_log_message = message; });
    ASSERT_TRUE(restart_process());
    ASSERT_EQ(loaded.trust, DiskTrust::kEmpty);
    ASSERT_TRUE(run_request(WriteLog{make_hard_state(1)}));
  }
  void TearDown() override { set_log_handler(nullptr); }

  std::optional<DiskTrust> restart_and_get_trust() {
    return restart_process() ? loaded.trust : std::nullopt;
  }

  void write_batches(uint64_t first_index, uint64_t last_index) {
    for (uint64_t index = first_index; index <= last_index; ++index) {
      ASSERT_TRUE(run_with_maintenance(make_write(index, {std::to_string(index)})));
    }
  }

  void activate_checkpoint(uint64_t index,
                           const std::vector<std::string>& chunks = {"first", "", "third"}) {
    ASSERT_TRUE(write_checkpoint(index, chunks));
    ASSERT_TRUE(run_with_maintenance(ActivateCheckpoint{}));
  }

  void restore_disk(const MemoryFileSystem& copy) {
    stop_process();
    file_system = copy;
  }

  void flip_bit(const std::string& name, size_t offset) {
    std::string contents = file_system.get_contents(name);
    contents.at(offset) ^= 1;
    file_system.set_contents(name, contents);
  }
};

TEST_F(DataDirectoryTest, LoadsCheckpointThenLaterEntries) {
  write_batches(1, 4);
  activate_checkpoint(2);
  lose_power();
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(loaded.contents, (LogContents{{"first", "", "third"}, 2, {"3", "4"}}));
  EXPECT_EQ(loaded.hard_state, make_hard_state(1));
}

TEST_F(DataDirectoryTest, IntactChunkOfAnOverwrittenCheckpointIsCorruption) {
  write_batches(1, 3);
  activate_checkpoint(1, {"first", "free", "third"});
  const std::string old_contents = file_system.get_contents(format_file_name(kCheckpointFile, 1));
  activate_checkpoint(2, {"first", "held", "third"});
  activate_checkpoint(3, {"first", "sold", "third"});
  const std::string name = format_file_name(kCheckpointFile, 3);
  std::string contents = file_system.get_contents(name);
  const size_t offset = contents.find("sold") - kRecordHeaderBytes;
  const size_t record_bytes = kRecordHeaderBytes + 4;
  contents.replace(offset, record_bytes, old_contents, offset, record_bytes);
  file_system.set_contents(name, contents);

  EXPECT_EQ(restart_and_get_trust(), DiskTrust::kDamaged);
}

TEST_F(DataDirectoryTest, ReplacesSuffixThatSpansSegments) {
  write_batches(1, 30);
  ASSERT_TRUE(run_request(make_write(3, {"replacement"})));
  ASSERT_TRUE(restart_process());
  EXPECT_THAT(loaded.contents.payloads, ElementsAre("1", "2", "replacement"));
}

TEST_F(DataDirectoryTest, RefusesWriteThatSkipsFailedReplacement) {
  write_batches(1, 3);
  file_system.get_faults().error_probability = 1;
  ASSERT_FALSE(run_request(make_write(2, {"x", "y"})));
  file_system.get_faults() = {};
  EXPECT_EQ(run_request(make_write(4, {"z"})).get_error().message,
            "cannot write log entry 4: the written log ends at index 1");
}

TEST_F(DataDirectoryTest, TornBatchStaysDiscardedIfLaterTornWriteCompletesIt) {
  write_batches(1, 1);
  const std::string complete_segment = file_system.get_contents(kFirstSegment);
  flip_bit(kFirstSegment, kSegmentHeaderBytes + kBatchHeaderBytes);
  lose_power();
  ASSERT_EQ(restart_and_get_trust(), DiskTrust::kUnverified);

  file_system.set_contents(kFirstSegment, complete_segment);
  ASSERT_EQ(restart_and_get_trust(), DiskTrust::kUnverified);
  EXPECT_THAT(loaded.contents.payloads, IsEmpty());
}

TEST(ReplicatedDurabilityTest, PowerLossDoesNotRestoreFailedBatchAfterCheckpoint) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    TestDisk disk(seed);
    disk.options.durability = Durability::kReplicated;
    ASSERT_TRUE(disk.restart_process());
    disk.file_system.get_faults().error_probability = 1;
    ASSERT_FALSE(disk.run_request(make_write(1, {"failed", "failed"})));
    disk.file_system.get_faults() = {};
    ASSERT_TRUE((*disk.file_system.open_file(kFirstSegment, {}))->sync_data());  // Writeback.

    ASSERT_TRUE(disk.run_request(make_write(1, {"second", "second"})));
    ASSERT_TRUE(disk.write_checkpoint(1, {}) && disk.run_request(ActivateCheckpoint{}));
    disk.lose_power();
    ASSERT_TRUE(disk.restart_process());
    EXPECT_THAT(disk.loaded.contents.payloads, Not(Contains("failed"))) << "seed=" << seed;
  }
}

TEST_F(DataDirectoryTest, IgnoresAndRemovesCheckpointThatWasNotActivated) {
  write_batches(1, 2);
  ASSERT_TRUE(write_checkpoint(2, {"chunk"}));
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(loaded.contents, (LogContents{.payloads = {"1", "2"}}));
  EXPECT_THAT(file_system.list_paths(), Not(Contains(StartsWith("checkpoint"))));
}

TEST_F(DataDirectoryTest, RefusesCheckpointBeyondLogUnlessItDiscardsLog) {
  write_batches(1, 2);
  ASSERT_TRUE(write_checkpoint(9, {"snapshot"}));
  EXPECT_FALSE(run_request(ActivateCheckpoint{}));
  ASSERT_TRUE(run_request(ActivateCheckpoint{.discards_log = true}));
  write_batches(10, 10);
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(loaded.contents, (LogContents{{"snapshot"}, 9, {"10"}}));
}

TEST_F(DataDirectoryTest, FullDiskFailsWholeCheckpointButNotVotesOrPrewrittenLog) {
  ASSERT_TRUE(run_request(BeginCheckpoint{}));
  file_system.get_faults().is_full = true;
  EXPECT_FALSE(run_request(AppendCheckpoint{}));
  EXPECT_THAT(file_system.list_paths(), Not(Contains(StartsWith("checkpoint"))));
  EXPECT_TRUE(run_request(WriteLog{make_hard_state(2)}));
  EXPECT_TRUE(run_request(make_write(1, {"a"})));

  file_system.get_faults() = {};
  EXPECT_FALSE(run_request(FinishCheckpoint{}));
  EXPECT_FALSE(run_request(ActivateCheckpoint{}));
}

TEST_F(DataDirectoryTest, CheckpointOverwritesALongerSupersededOne) {
  write_batches(1, 3);
  activate_checkpoint(1, {"old", std::string(100, 'x')});
  activate_checkpoint(2, {"old", std::string(100, 'y')});
  const size_t file_bytes = file_system.get_contents(format_file_name(kCheckpointFile, 1)).size();
  activate_checkpoint(3, {"new"});

  EXPECT_EQ(file_system.get_contents(format_file_name(kCheckpointFile, 3)).size(), file_bytes);
  // The second file is over twice as large as the new checkpoint.
  EXPECT_THAT(find_file_numbers(kCheckpointFile, file_system.list_paths()), ElementsAre(3));
  lose_power();
  ASSERT_TRUE(restart_process());
  EXPECT_THAT(loaded.contents.checkpoint_chunks, ElementsAre("new"));
}

TEST_F(DataDirectoryTest, FullDiskRemovesTheSupersededCheckpoint) {
  write_batches(1, 2);
  activate_checkpoint(1);
  activate_checkpoint(2);
  ASSERT_TRUE(run_request(make_write(3, {std::string(options.max_segment_bytes, 'x')})));
  ASSERT_THAT(find_file_numbers(kCheckpointFile, file_system.list_paths()), ElementsAre(1, 2));

  file_system.get_faults().is_full = true;
  EXPECT_FALSE(run_request(MaintainFiles{}));
  EXPECT_THAT(find_file_numbers(kCheckpointFile, file_system.list_paths()), ElementsAre(2));
}

TEST_F(DataDirectoryTest, CheckpointsBoundDiskUseAndRecycledSegmentsHideOldEntries) {
  for (uint64_t index = 0; index < 2000; index += 20) {
    write_batches(index + 1, index + 20);
    activate_checkpoint(index + 19);
    ASSERT_LT(file_system.count_used_bytes(), 6 * options.max_segment_bytes);
  }
  ASSERT_TRUE(restart_process());
  EXPECT_THAT(loaded.contents.payloads, ElementsAre("2000"));
}

TEST_F(DataDirectoryTest, KeepsReleasedSegmentsUntilAbortedCheckpointOrRemovalRequest) {
  options.durability = Durability::kReplicated;
  options.min_segment_bytes = options.max_segment_bytes;
  ASSERT_TRUE(restart_process());
  const auto count_segments = [&] {
    return find_file_numbers(kSegmentFile, *file_system.list_names()).size();
  };
  write_batches(1, 100);
  activate_checkpoint(100);
  EXPECT_GE(count_segments(), 9);

  constexpr size_t kUsedCount = 2;  // The last segment and its successor.
  ASSERT_TRUE(run_request(AbortCheckpoint{}));
  EXPECT_EQ(count_segments(), kUsedCount + options.max_recycled_segment_count);
  ASSERT_TRUE(run_request(MaintainFiles{.removes_unused_files = true}));
  EXPECT_EQ(count_segments(), kUsedCount);
}

TEST_F(DataDirectoryTest, PrewritesSegmentsOnlyForSmallBatches) {
  options.min_segment_bytes = options.max_segment_bytes = 8000;
  options.min_large_batch_bytes = 2000;
  ASSERT_TRUE(restart_process());
  const auto get_spare_bytes = [&] {
    EXPECT_TRUE(run_request(MaintainFiles{}));
    const uint64_t number = find_file_numbers(kSegmentFile, *file_system.list_names()).back();
    return file_system.get_contents(format_file_name(kSegmentFile, number)).size();
  };
  for (uint64_t index = 1; index <= 10; ++index) {
    ASSERT_TRUE(run_with_maintenance(make_write(index, {std::string(2000, 'x')})));
  }
  EXPECT_EQ(get_spare_bytes(), kSegmentHeaderBytes);

  write_batches(11, 22);  // Far fewer bytes than a segment holds.
  EXPECT_EQ(get_spare_bytes(), 8000);
  lose_power();
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(loaded.contents.get_last_index(), 22);
}

TEST_F(DataDirectoryTest, PrewritesAWholeSegmentAtTheMinimumRateDespiteOneStall) {
  options.min_segment_bytes = options.max_segment_bytes = 8 * kMiB;
  options.read_clock = [now = MonotonicTime{}, call_count = 0]() mutable {
    return now += ++call_count == 2 ? 1000ms : 5ms;
  };
  ASSERT_TRUE(restart_process());
  // Every step of the next segment is due once the present one is nearly full.
  for (uint64_t index = 1; index <= 120; ++index) {
    ASSERT_TRUE(run_request(make_write(index, {std::string(64 * kKiB, 'x')})));
  }
  ASSERT_TRUE(run_request(MaintainFiles{}));
  const uint64_t number = find_file_numbers(kSegmentFile, *file_system.list_names()).back();
  EXPECT_EQ(file_system.get_contents(format_file_name(kSegmentFile, number)).size(), 8 * kMiB);
}

TEST_F(DataDirectoryTest, StopsPrewritingOnASaturatedDiskAndAppendsBeyondTheZeros) {
  options.min_segment_bytes = options.max_segment_bytes = 2 * kMiB;
  options.read_clock = [now = MonotonicTime{}]() mutable { return now += 50ms; };
  ASSERT_TRUE(restart_process());
  for (uint64_t index = 1; index <= 70; ++index) {
    ASSERT_TRUE(run_with_maintenance(make_write(index, {std::string(50 * kKiB, 'x')})));
  }
  const uint64_t number = find_file_numbers(kSegmentFile, *file_system.list_names()).back();
  EXPECT_EQ(file_system.get_contents(format_file_name(kSegmentFile, number)).size(), kMiB);
  EXPECT_GT(file_system.get_contents(format_file_name(kSegmentFile, number - 1)).size(), kMiB);
  lose_power();
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(loaded.contents.get_last_index(), 70);
}

TEST_F(DataDirectoryTest, ProcessRestartIsVerifiedAndRebootIsNotUntilHardStateIsWritten) {
  EXPECT_EQ(restart_and_get_trust(), DiskTrust::kVerified);
  EXPECT_EQ(restart_and_get_trust(), DiskTrust::kVerified);
  lose_power();
  EXPECT_EQ(restart_and_get_trust(), DiskTrust::kUnverified);
  write_batches(1, 1);
  EXPECT_EQ(restart_and_get_trust(), DiskTrust::kUnverified);
  ASSERT_TRUE(run_request(WriteLog{make_hard_state(1)}));
  EXPECT_EQ(restart_and_get_trust(), DiskTrust::kVerified);
}

TEST_F(DataDirectoryTest, RecoveringMemberHasNoMarker) {
  ASSERT_TRUE(run_request(WriteLog{make_hard_state(1, RecoveringMember{})}));
  write_batches(1, 1);
  EXPECT_EQ(*marker_store.read_marker(), std::nullopt);
  EXPECT_EQ(restart_and_get_trust(), DiskTrust::kUnverified);
}

TEST_F(DataDirectoryTest, DiskWithoutLastEntryStaysDamagedAcrossReboot) {
  const MemoryFileSystem old_disk = file_system;
  write_batches(1, 1);
  restore_disk(old_disk);
  EXPECT_EQ(restart_and_get_trust(), DiskTrust::kDamaged);
  lose_power();
  EXPECT_EQ(restart_and_get_trust(), DiskTrust::kDamaged);
}

TEST_F(DataDirectoryTest, DiskWithoutLastVoteIsDamaged) {
  const MemoryFileSystem old_disk = file_system;
  ASSERT_TRUE(run_request(WriteLog{make_hard_state(2)}));
  restore_disk(old_disk);
  EXPECT_EQ(restart_and_get_trust(), DiskTrust::kDamaged);
}

TEST_F(DataDirectoryTest, LongerDiskOfAnotherRunIsDamaged) {
  TestDisk other(/*seed=*/2);
  ASSERT_TRUE(other.restart_process());
  ASSERT_TRUE(other.run_request(WriteLog{make_hard_state(1), make_write(1, {"a"}).entries}));
  restore_disk(other.file_system);
  EXPECT_EQ(restart_and_get_trust(), DiskTrust::kDamaged);
}

TEST_F(DataDirectoryTest, QuarantinesCorruptSyncedBatchWithoutChangingFiles) {
  write_batches(1, 2);
  flip_bit(kFirstSegment, kSegmentHeaderBytes + kBatchHeaderBytes + 10);
  const MemoryFileSystem corrupt_disk = file_system;
  lose_power();

  EXPECT_EQ(restart_and_get_trust(), DiskTrust::kDamaged);
  EXPECT_THAT(last_log_message, StartsWith("corrupt file wal-00000001 at offset 44: the log ends "
                                           "after batch 0, but 1 were synced"));
  EXPECT_THAT(loaded.contents.payloads, IsEmpty());
  for (const std::string& path : corrupt_disk.list_paths()) {
    EXPECT_EQ(file_system.get_contents("quarantine-00000001/" + path),
              corrupt_disk.get_contents(path));
  }
}

TEST_F(DataDirectoryTest, RepairsOneCorruptStateFileFromTheOther) {
  for (const char* name : {"state-00000000", "state-00000001", "state-00000000"}) {
    flip_bit(name, kFileHeaderBytes + kRecordHeaderBytes);
    EXPECT_EQ(restart_and_get_trust(), DiskTrust::kVerified);
    EXPECT_EQ(loaded.hard_state, make_hard_state(1));
  }
}

class DamagedDirectoryTest : public DataDirectoryTest {
 protected:
  void SetUp() override {
    DataDirectoryTest::SetUp();
    write_batches(1, 6);
    activate_checkpoint(1);
    write_batches(7, 9);
    intact_disk_ = file_system;
    intact_marker_ = marker_store;
  }

  void restore_intact_disk() {
    restore_disk(intact_disk_);
    marker_store = intact_marker_;
  }

  // Restarts, and then undoes the damage.
  bool is_damage_harmless_or_reported() {
    const LogContents expected = {
        {"first", "", "third"}, 1, {"2", "3", "4", "5", "6", "7", "8", "9"}};
    const std::optional<DiskTrust> trust = restart_and_get_trust();
    restore_intact_disk();
    return trust == DiskTrust::kDamaged ||
           (trust == DiskTrust::kVerified && loaded.contents == expected &&
            loaded.hard_state == make_hard_state(1));
  }

 private:
  MemoryFileSystem intact_disk_{0};
  MemoryMarkerStore intact_marker_;
};

TEST_F(DamagedDirectoryTest, EveryFlippedBitTruncationAndMissingFileIsHarmlessOrReported) {
  for (const std::string& name : file_system.list_paths()) {
    const std::string contents = file_system.get_contents(name);
    for (size_t offset = 0; offset < contents.size(); ++offset) {
      flip_bit(name, offset);
      ASSERT_TRUE(is_damage_harmless_or_reported()) << name << " changed at " << offset;
      file_system.set_contents(name, contents.substr(0, offset));
      ASSERT_TRUE(is_damage_harmless_or_reported()) << name << " truncated to " << offset;
    }
    ASSERT_TRUE(file_system.remove_file(name));
    ASSERT_TRUE(is_damage_harmless_or_reported()) << name << " removed";
  }
}

TEST_F(DamagedDirectoryTest, NewerFormatVersionIsFatalAndChangesNothing) {
  for (const FileKind& kind : {kStateFile, kLogStateFile, kSegmentFile, kCheckpointFile}) {
    const std::string name = format_file_name(kind, 1);
    ByteBuffer header;
    append_file_header(header, kind, kLatestFormatVersion + 1);
    file_system.set_contents(name, std::string(header.get_view()));
    const MemoryFileSystem newer_disk = file_system;

    EXPECT_EQ(restart_process().get_error().message,
              name + " has format version 6, but this server reads only up to version 5");
    for (const std::string& path : newer_disk.list_paths()) {
      EXPECT_EQ(file_system.get_contents(path), newer_disk.get_contents(path));
    }
    restore_intact_disk();
  }
}

}  // namespace
}  // namespace slotkv
