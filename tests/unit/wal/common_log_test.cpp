#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/test_host.h"

namespace slotkv {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::StartsWith;

constexpr const char* kLogPath = "/host/log";
constexpr const char* kOtherLogPath = "/host/other-log";
constexpr const char* kFirst = "/host/first";
constexpr const char* kSecond = "/host/second";

class CommonLogTest : public testing::Test, public TestHost {
 protected:
  void SetUp() override {
    server_.emplace(*this, kLogPath);
    for (const char* path : {kFirst, kSecond}) {
      ASSERT_TRUE(server_->add_node(path));
      ASSERT_TRUE(server_->run_request(path, WriteLog{make_hard_state(1)}));
      write_entries(path, 1, 2);
    }
  }

  void write_entries(const std::string& path, uint64_t first_index, uint64_t last_index) {
    for (uint64_t index = first_index; index <= last_index; ++index) {
      ASSERT_TRUE(server_->run_request(path, make_write(index, {std::to_string(index)})));
    }
  }

  void activate_checkpoint(const std::string& path, uint64_t index, bool discards_log = false) {
    ASSERT_TRUE(server_->run_request(path, BeginCheckpoint{}));
    ASSERT_TRUE(server_->run_request(path, FinishCheckpoint{{{Term{1}, LogIndex{index}}}}));
    ASSERT_TRUE(server_->run_request(path, ActivateCheckpoint{discards_log}));
  }

  // The first node writes about 100 segments, with regular checkpoints.
  void write_many_segments(const std::function<void()>& after_checkpoint = [] {}) {
    for (uint64_t index = 2; index < 1002; index += 10) {
      write_entries(kFirst, index + 1, index + 10);
      activate_checkpoint(kFirst, index + 10);
      after_checkpoint();
    }
  }

  void expect_short_log() {
    EXPECT_LT(get_directory(kLogPath).count_used_bytes(), 16 * options.max_segment_bytes);
  }

  void restart_server(const std::string& log_path = kLogPath) {
    server_.reset();
    server_.emplace(*this, log_path);
  }

  const RecordingLoader& load_node(const std::string& path) {
    return (*server_->add_node(path))->loaded;
  }

  void expect_complete_node(const std::string& path, DiskTrust trust = DiskTrust::kVerified) {
    const RecordingLoader& loaded = load_node(path);
    EXPECT_THAT(loaded.contents.payloads, ElementsAre("1", "2")) << path;
    EXPECT_EQ(loaded.trust, trust) << path;
  }

  void restore_directory(const std::string& path, const MemoryFileSystem& copy) {
    server_.reset();
    get_directory(path) = copy;
    restart_server();
  }

  std::optional<TestServer> server_;
};

TEST_F(CommonLogTest, ScarceSpaceRemovesTheSegmentsThatAnotherNodeWouldReuse) {
  const auto count_segments = [&] {
    return find_file_numbers(kSegmentFile, *get_directory(kLogPath).list_names()).size();
  };
  activate_checkpoint(kSecond, 2);
  write_entries(kFirst, 3, 200);
  activate_checkpoint(kFirst, 200);
  ASSERT_GT(count_segments(), 10);
  ASSERT_TRUE(server_->run_request(
      kSecond, MaintainFiles{.removes_unused_files = true, .is_space_scarce = true}));
  EXPECT_EQ(count_segments(), 2);
}

TEST_F(CommonLogTest, ScarceSpaceReleasesALastSegmentThatALargeWriteHasExtended) {
  ASSERT_TRUE(server_->run_request(kFirst, make_write(3, {std::string(64 * kKiB, 'v')})));
  activate_checkpoint(kFirst, 3);
  activate_checkpoint(kSecond, 2);
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(server_->run_request(
        kFirst, MaintainFiles{.removes_unused_files = true, .is_space_scarce = true}));
  }
  expect_short_log();
  write_entries(kFirst, 4, 4);
  restart_server();
  EXPECT_EQ(load_node(kFirst).contents, (LogContents{.checkpoint_index = 3, .payloads = {"4"}}));
}

TEST_F(CommonLogTest, LittleFreeSpaceReplacesTheSpareSegmentWithASmallerOne) {
  const auto free_bytes = std::make_shared<uint64_t>(UINT64_MAX);
  options.max_segment_bytes = 8 * options.min_segment_bytes;
  options.read_free_bytes = [free_bytes] { return *free_bytes; };
  restart_server();
  load_node(kFirst);
  load_node(kSecond);
  MemoryFileSystem& directory = get_directory(kLogPath);
  const auto get_spare_bytes = [&] {
    const uint64_t number = find_file_numbers(kSegmentFile, *directory.list_names()).back();
    return directory.get_contents(format_file_name(kSegmentFile, number)).size();
  };
  write_entries(kFirst, 3, 200);
  ASSERT_GT(get_spare_bytes(), 2 * options.min_segment_bytes);

  *free_bytes = 0;
  ASSERT_TRUE(server_->run_request(kFirst, MaintainFiles{}));
  write_entries(kFirst, 201, 400);
  EXPECT_EQ(get_spare_bytes(), options.min_segment_bytes);

  server_.reset();
  directory.lose_power();
  restart_server();
  EXPECT_EQ(load_node(kFirst).contents.payloads.size(), 400);
  expect_complete_node(kSecond);
}

// The retry is appended twice, and its later entries show its earlier ones to be committed.
TEST_F(CommonLogTest, ExportOfALargeRetriedWriteLoads) {
  constexpr uint64_t kLastIndex = 12;
  WriteLog write;
  for (uint64_t index = 3; index <= kLastIndex; ++index) {
    write.entries.emplace_back(
        LogEntryHeader{.position = {Term{1}, LogIndex{index}}, .commit_index = LogIndex{index - 1}},
        std::string(100 * kKiB, 'x'));
  }
  get_directory(kLogPath).get_faults().is_full = true;
  ASSERT_FALSE(server_->run_request(kFirst, write));
  get_directory(kLogPath).get_faults().is_full = false;
  ASSERT_TRUE(server_->run_request(kFirst, write));
  server_->remove_node(kFirst);
  server_->run_until_idle();
  ASSERT_THAT(find_file_numbers(kEntryFile, *get_directory(kFirst).list_names()), Not(IsEmpty()));

  ASSERT_TRUE(server_->add_node(kFirst));
  EXPECT_EQ(server_->find_node(kFirst)->loaded.contents.payloads.size(), kLastIndex);
}

TEST_F(CommonLogTest, CountsOnlyTheLogBytesOfOtherNodes) {
  const NodeDiskQueue& queue = server_->find_node(kFirst)->queue;
  const uint64_t old_bytes = queue.count_other_log_bytes();
  write_entries(kFirst, 3, 4);
  EXPECT_EQ(queue.count_other_log_bytes(), old_bytes);
  write_entries(kSecond, 3, 4);
  EXPECT_EQ(queue.count_other_log_bytes(), 2 * old_bytes);
  EXPECT_GT(old_bytes, 0);
}

TEST_F(CommonLogTest, WritesOfAllNodesShareOneCommitThatStartsOnRequest) {
  const size_t commit_count = server_->count_started_tasks(DiskTaskKind::kCommit);
  for (const char* path : {kFirst, kSecond}) {
    server_->find_node(path)->completions.clear();
    server_->find_node(path)->queue.submit_request(make_write(3, {path}));
  }
  EXPECT_FALSE(server_->run_step());
  EXPECT_TRUE(server_->get_scheduler().has_pending_log_write());
  server_->run_until_idle();
  EXPECT_EQ(server_->count_started_tasks(DiskTaskKind::kCommit), commit_count + 1);

  server_.reset();
  lose_power();
  restart_server();
  for (const char* path : {kFirst, kSecond}) {
    EXPECT_THAT(load_node(path).contents.payloads, ElementsAre("1", "2", path));
  }
}

TEST_F(CommonLogTest, StalledStateWriteAndCheckpointDelayNoOtherNode) {
  server_->get_stalled_kinds() = {DiskTaskKind::kState, DiskTaskKind::kCheckpoint};
  EXPECT_FALSE(server_->run_request(kFirst, BeginCheckpoint{}));
  EXPECT_FALSE(
      server_->run_request(kFirst, WriteLog{make_hard_state(2), make_write(3, {"3"}).entries}));
  write_entries(kSecond, 3, 40);
  EXPECT_TRUE(server_->find_node(kFirst)->queue.poll_checkpoint_turn(true));
  EXPECT_FALSE(server_->find_node(kFirst)->queue.poll_checkpoint_turn(false));
  EXPECT_FALSE(server_->find_node(kSecond)->queue.poll_checkpoint_turn(true));
}

TEST_F(CommonLogTest, CheckpointsBeginInTheOrderInWhichTheyBecameDue) {
  NodeDiskQueue& first = server_->find_node(kFirst)->queue;
  NodeDiskQueue& second = server_->find_node(kSecond)->queue;
  ASSERT_TRUE(first.poll_checkpoint_turn(true));
  ASSERT_TRUE(server_->run_request(kFirst, BeginCheckpoint{}));
  EXPECT_FALSE(second.poll_checkpoint_turn(true));
  ASSERT_TRUE(server_->run_request(kFirst, AbortCheckpoint{}));
  EXPECT_FALSE(first.poll_checkpoint_turn(true));
  EXPECT_TRUE(second.poll_checkpoint_turn(true));

  EXPECT_FALSE(second.poll_checkpoint_turn(false));
  EXPECT_TRUE(first.poll_checkpoint_turn(true));
  EXPECT_FALSE(second.poll_checkpoint_turn(true));
  Status status;
  server_->remove_node(kFirst, &status);
  EXPECT_TRUE(second.poll_checkpoint_turn(true));
  server_->run_until_idle();
}

TEST_F(CommonLogTest, DirectoryIsCompleteAfterItsNodeHasLeft) {
  Status status = make_error("the node has not left");
  server_->remove_node(kFirst, &status);
  server_->run_until_idle();
  ASSERT_TRUE(status);
  server_.reset();
  directories.erase(kLogPath);
  restart_server(kFirst);
  expect_complete_node(kFirst);
}

TEST_F(CommonLogTest, CrashedNodeStartsAloneAndReturnsWithoutItsOwnLog) {
  restart_server(kFirst);
  expect_complete_node(kFirst);
  write_entries(kFirst, 3, 3);
  restart_server();
  expect_complete_node(kSecond);
  EXPECT_THAT(load_node(kFirst).contents.payloads, ElementsAre("1", "2", "3"));
  EXPECT_THAT(get_directory(kFirst).list_paths(), Not(Contains(StartsWith("wal"))));
}

TEST_F(CommonLogTest, CrashedNodeStartsInAnotherServerWhileItsLogIsWritten) {
  restart_server();
  expect_complete_node(kFirst);
  write_entries(kFirst, 3, 20);
  TestServer other(*this, kOtherLogPath);
  const RecordingLoader& loaded = (*other.add_node(kSecond))->loaded;
  EXPECT_THAT(loaded.contents.payloads, ElementsAre("1", "2"));
  EXPECT_EQ(loaded.trust, DiskTrust::kVerified);
  write_many_segments();
  expect_short_log();
}

TEST_F(CommonLogTest, HostDirectoryMovesAsAWhole) {
  server_.reset();
  for (const std::string name : {"/log", "/first"}) {
    get_directory("/moved/host" + name) = directories.extract("/host" + name).mapped();
  }
  restart_server("/moved/other-log");
  expect_complete_node("/moved/host/first", DiskTrust::kUnverified);
}

TEST_F(CommonLogTest, SlowNodeDoesNotPinTheLogAndMergesItsEntryFiles) {
  uint64_t last_index = 2;
  write_many_segments([&] {
    ++last_index;
    write_entries(kSecond, last_index, last_index);
    EXPECT_LT(get_directory(kLogPath).count_used_bytes(), 16 * options.max_segment_bytes);
    EXPECT_LE(find_file_numbers(kEntryFile, get_directory(kSecond).list_paths()).size(), 4);
  });
  EXPECT_THAT(get_directory(kFirst).list_paths(), Not(Contains(StartsWith("entries"))));
  restart_server();
  const RecordingLoader& loaded = load_node(kSecond);
  EXPECT_EQ(loaded.contents.get_last_index(), last_index);
  EXPECT_EQ(loaded.trust, DiskTrust::kVerified);

  activate_checkpoint(kSecond, last_index);
  EXPECT_THAT(get_directory(kSecond).list_paths(), Not(Contains(StartsWith("entries"))));
}

TEST_F(CommonLogTest, IdleNodeThatCannotExportDoesNotPinTheLog) {
  restart_server();
  load_node(kFirst);
  load_node(kSecond);
  write_entries(kSecond, 3, 3);  // Its writes are in two partitions.
  get_directory(kSecond).get_faults().error_probability = 1;
  write_many_segments([&] { expect_short_log(); });
  EXPECT_TRUE(server_->find_node(kSecond)->queue.is_checkpoint_required());

  server_.reset();
  get_directory(kSecond).get_faults() = {};
  get_directory(kLogPath).lose_power();
  restart_server();
  const RecordingLoader& loaded = load_node(kSecond);
  EXPECT_THAT(loaded.contents.payloads, ElementsAre("1", "2", "3"));
  EXPECT_EQ(loaded.trust, DiskTrust::kVerified);
}

TEST_F(CommonLogTest, IdleNodeWithAFullDirectoryDoesNotPinTheLog) {
  get_directory(kSecond).get_faults().is_full = true;
  write_many_segments();
  expect_short_log();
}

TEST_F(CommonLogTest, UnwritableNodeWithALongLogDoesNotPinIt) {
  ASSERT_TRUE(server_->run_request(
      kSecond, make_write(3, {std::string(9 * options.max_segment_bytes, 'v')})));
  get_directory(kSecond).get_faults().is_full = true;
  write_many_segments();
  EXPECT_LT(get_directory(kLogPath).count_used_bytes(), 48 * options.max_segment_bytes);
}

TEST_F(CommonLogTest, RelocationThatFailsAtAnyOperationLosesNoWrite) {
  constexpr uint64_t kLastIndex = 200;
  write_entries(kSecond, 3, kLastIndex / 2);
  server_.reset();
  const auto old_directories = directories;
  const auto old_markers = markers;
  bool has_succeeded = false;
  for (uint64_t operation_count = 0; !has_succeeded; ++operation_count) {
    SCOPED_TRACE(operation_count);
    ASSERT_LT(operation_count, 1000);
    for (const bool is_retried : {false, true}) {
      server_.reset();
      directories = old_directories;
      markers = old_markers;
      restart_server();
      load_node(kFirst);
      load_node(kSecond);
      write_entries(kSecond, kLastIndex / 2 + 1, kLastIndex - 1);
      DataDirectory& directory = server_->find_node(kSecond)->directory;
      get_directory(kLogPath).get_faults().remaining_operation_count = operation_count;
      has_succeeded =
          static_cast<bool>(relocate_writes(server_->get_log(), directory.plan_export()));
      get_directory(kLogPath).get_faults() = {};
      write_entries(kSecond, kLastIndex, kLastIndex);
      if (is_retried) {
        ASSERT_TRUE(relocate_writes(server_->get_log(), directory.plan_export()));
      }
      activate_checkpoint(kFirst, 2);

      server_.reset();
      get_directory(kLogPath).lose_power();
      restart_server();
      const RecordingLoader& loaded = load_node(kSecond);
      ASSERT_EQ(loaded.contents.payloads.size(), kLastIndex);
      ASSERT_EQ(loaded.trust, DiskTrust::kVerified);
    }
  }
}

TEST_F(CommonLogTest, CheckpointDuringAnExportRequiresNoFurtherCheckpoint) {
  server_->get_stalled_kinds() = {DiskTaskKind::kExport};
  write_many_segments();
  ASSERT_EQ(server_->count_started_tasks(DiskTaskKind::kExport), 1);
  activate_checkpoint(kSecond, 2);

  server_->get_stalled_kinds().clear();
  server_->run_until_idle();
  EXPECT_FALSE(server_->find_node(kSecond)->queue.is_checkpoint_required());
}

TEST_F(CommonLogTest, CorruptWriteRequiresACheckpointThatReleasesIt) {
  ASSERT_TRUE(server_->run_request(kSecond, make_write(3, {"corruptible"})));
  MemoryFileSystem& directory = get_directory(kLogPath);
  for (const std::string& name : directory.list_paths()) {
    std::string contents = directory.get_contents(name);
    if (const size_t offset = contents.find("corruptible"); offset != std::string::npos) {
      const std::unique_ptr<File> file = *directory.open_file(name, {});
      ASSERT_TRUE(file->write_at(offset, "C"));
    }
  }
  write_many_segments();
  const NodeDiskQueue& queue = server_->find_node(kSecond)->queue;
  ASSERT_TRUE(queue.is_checkpoint_required());
  activate_checkpoint(kSecond, 3);
  EXPECT_FALSE(queue.is_checkpoint_required());
  ASSERT_TRUE(server_->run_request(
      kSecond, MaintainFiles{.removes_unused_files = true, .is_space_scarce = true}));
  expect_short_log();
}

// The first node has unsynced writes in several segments, and then one sync fails.
class FailedSyncTest : public CommonLogTest {
 protected:
  static constexpr uint64_t kSyncedIndex = 41;

  void SetUp() override {
    options.durability = Durability::kReplicated;
    CommonLogTest::SetUp();
    write_entries(kFirst, 3, kSyncedIndex - 1);
    get_directory(kLogPath).get_faults().failing_sync_count = 1;
  }

  Status write_synced_entry() {
    WriteLog write = make_write(kSyncedIndex, {"synced"});
    write.requires_sync = true;
    return server_->run_request(kFirst, std::move(write));
  }

  void restart_after_power_loss() {
    server_.reset();
    lose_power();
    restart_server();
  }
};

TEST_F(FailedSyncTest, RetryMakesAllEarlierWritesDurable) {
  ASSERT_FALSE(write_synced_entry());
  ASSERT_TRUE(write_synced_entry());
  restart_after_power_loss();
  EXPECT_EQ(load_node(kFirst).contents.get_last_index(), kSyncedIndex);
  expect_complete_node(kSecond, DiskTrust::kUnverified);
}

TEST_F(FailedSyncTest, CrashBeforeTheRetryLosesNoEarlierWrite) {
  ASSERT_FALSE(write_synced_entry());
  restart_server();
  EXPECT_GE(load_node(kFirst).contents.get_last_index(), kSyncedIndex - 1);
  expect_complete_node(kSecond);
}

TEST_F(FailedSyncTest, EvictedWritesFailTheLogUntilCheckpointsReplaceThem) {
  get_directory(kLogPath).get_faults().evicts_after_failed_sync = true;
  ASSERT_FALSE(write_synced_entry());
  ASSERT_FALSE(write_synced_entry());
  EXPECT_TRUE(server_->find_node(kFirst)->queue.is_checkpoint_required());
  activate_checkpoint(kFirst, kSyncedIndex - 1);
  ASSERT_TRUE(write_synced_entry());
  restart_after_power_loss();
  EXPECT_EQ(load_node(kFirst).contents,
            (LogContents{.checkpoint_index = kSyncedIndex - 1, .payloads = {"synced"}}));
  expect_complete_node(kSecond, DiskTrust::kUnverified);
}

TEST_F(CommonLogTest, SnapshotCancelsAnExportInProgress) {
  DataDirectory& directory = server_->find_node(kSecond)->directory;
  LogExport log_export = directory.plan_export();
  ASSERT_TRUE(directory.copy_entries(log_export));
  activate_checkpoint(kSecond, 1, /*discards_log=*/true);
  ASSERT_TRUE(directory.activate_export(log_export) && directory.remove_unused_entry_files());
  EXPECT_THAT(get_directory(kSecond).list_paths(), Not(Contains(StartsWith("entries"))));
  restart_server();
  EXPECT_EQ(load_node(kSecond).contents, (LogContents{.checkpoint_index = 1}));
}

TEST_F(CommonLogTest, EquallyBusyNodesExportNothing) {
  for (uint64_t index = 3; index <= 1000; ++index) {
    for (const char* path : {kFirst, kSecond}) {
      write_entries(path, index, index);
      if (index % 200 == 0) {
        activate_checkpoint(path, index);
      }
    }
  }
  EXPECT_EQ(server_->count_started_tasks(DiskTaskKind::kExport), 0);
}

TEST_F(CommonLogTest, SmallTruncationAfterALargeOneRemovesNoSegment) {
  for (uint64_t index = 3; index <= 200; ++index) {
    write_entries(kFirst, index, index);
    write_entries(kSecond, index, index);
  }
  activate_checkpoint(kFirst, 160);
  activate_checkpoint(kSecond, 200);
  const size_t file_count = get_directory(kLogPath).list_paths().size();
  ASSERT_GT(file_count, 30);
  activate_checkpoint(kFirst, 180);
  EXPECT_EQ(get_directory(kLogPath).list_paths().size(), file_count);
}

TEST_F(CommonLogTest, AbsentNodeDoesNotPinTheLogAndLosesNothing) {
  restart_server();
  load_node(kFirst);
  write_many_segments();
  expect_short_log();
  expect_complete_node(kSecond);
}

TEST_F(CommonLogTest, DeletedDirectoryDoesNotPinTheLog) {
  restart_server();
  directories.erase(kSecond);
  load_node(kFirst);
  write_many_segments();
  expect_short_log();
  EXPECT_FALSE(directories.contains(kSecond));
}

TEST_F(CommonLogTest, ExportForAbsentNodeDoesNotHideALostVote) {
  const MemoryFileSystem old_directory = get_directory(kSecond);
  ASSERT_TRUE(server_->run_request(kSecond, WriteLog{make_hard_state(2)}));
  restore_directory(kSecond, old_directory);
  load_node(kFirst);
  write_many_segments();
  expect_complete_node(kSecond, DiskTrust::kDamaged);
}

TEST_F(CommonLogTest, OldLogDamagesExactlyTheNodesThatWroteSince) {
  const MemoryFileSystem old_log = get_directory(kLogPath);
  write_entries(kSecond, 3, 3);
  restore_directory(kLogPath, old_log);
  expect_complete_node(kFirst);
  write_entries(kFirst, 3, 10);  // The log is longer again than the lost one.
  expect_complete_node(kSecond, DiskTrust::kDamaged);
}

// The parameter is the number of failed attempts of one write.
class FailedWriteTest : public CommonLogTest, public testing::WithParamInterface<int> {
 protected:
  // Copies the disks while the last failed attempt is intact in the log, and then retries the write
  // with one more entry.
  void SetUp() override {
    CommonLogTest::SetUp();
    DiskFaults& faults = get_directory(kLogPath).get_faults();
    for (int attempt = 0; attempt < GetParam(); ++attempt) {
      faults.remaining_operation_count = 1;  // The write succeeds, and its sync fails.
      ASSERT_FALSE(server_->run_request(kSecond, make_write(3, {"3"})));
    }
    faults = {};
    old_directories_ = directories;
    ASSERT_TRUE(server_->run_request(kSecond, make_write(3, {"3", "4"})));
  }

  void expect_detected_loss() {
    const RecordingLoader& loaded = load_node(kSecond);
    EXPECT_THAT(loaded.contents.payloads, ElementsAre("1", "2", "3"));
    EXPECT_EQ(loaded.trust, DiskTrust::kDamaged);
    expect_complete_node(kFirst);
  }

  std::map<std::string, MemoryFileSystem> old_directories_;
};

TEST_P(FailedWriteTest, CurrentDiskIsVerifiedAndHasTheRetry) {
  restart_server();
  const RecordingLoader& loaded = load_node(kSecond);
  EXPECT_THAT(loaded.contents.payloads, ElementsAre("1", "2", "3", "4"));
  EXPECT_EQ(loaded.trust, DiskTrust::kVerified);
}

TEST_P(FailedWriteTest, OldCopyOfTheLogAndTheDirectoryIsDamaged) {
  restore_directory(kSecond, old_directories_.at(kSecond));
  restore_directory(kLogPath, old_directories_.at(kLogPath));
  expect_detected_loss();
}

TEST_P(FailedWriteTest, OldCopyOfOnlyTheLogIsDamaged) {
  restore_directory(kLogPath, old_directories_.at(kLogPath));
  expect_detected_loss();
}

INSTANTIATE_TEST_SUITE_P(FailureCounts, FailedWriteTest, testing::Values(1, 2));

TEST_F(CommonLogTest, OldDirectoryNeverJoinsTheWritesOfALaterState) {
  const MemoryFileSystem old_directory = get_directory(kSecond);
  activate_checkpoint(kSecond, 2, /*discards_log=*/true);
  write_entries(kSecond, 3, 3);
  server_.reset();
  lose_power();
  restore_directory(kSecond, old_directory);
  expect_complete_node(kSecond, DiskTrust::kDamaged);
  expect_complete_node(kFirst, DiskTrust::kUnverified);
}

TEST_F(CommonLogTest, OldDirectoryNeverJoinsTheWritesOfALaterTerm) {
  const MemoryFileSystem old_directory = get_directory(kSecond);
  ASSERT_TRUE(
      server_->run_request(kSecond, WriteLog{make_hard_state(2), make_write(3, {"3"}).entries}));
  server_.reset();
  lose_power();
  restore_directory(kSecond, old_directory);
  expect_complete_node(kSecond, DiskTrust::kDamaged);
}

TEST_F(CommonLogTest, EmptiedDirectoryGetsNoEntriesFromTheLog) {
  restore_directory(kSecond, MemoryFileSystem(1));
  const RecordingLoader& loaded = load_node(kSecond);
  EXPECT_EQ(loaded.trust, DiskTrust::kEmpty);
  EXPECT_THAT(loaded.contents.payloads, IsEmpty());
  expect_complete_node(kFirst);
}

TEST_F(CommonLogTest, DirectoryThatWasOnlyUnmountedKeepsItsEntries) {
  const MemoryFileSystem complete_directory = get_directory(kSecond);
  restore_directory(kSecond, MemoryFileSystem(1));
  for (int start_count = 0; start_count < 2; ++start_count) {
    EXPECT_EQ(load_node(kSecond).trust, DiskTrust::kEmpty);
    server_->remove_node(kSecond);
    server_->run_until_idle();
  }
  restore_directory(kSecond, complete_directory);
  expect_complete_node(kSecond, DiskTrust::kUnverified);
}

TEST_F(CommonLogTest, SwappedDirectoriesKeepTheirEntries) {
  server_.reset();
  lose_power();
  std::swap(get_directory(kFirst), get_directory(kSecond));
  restart_server();
  expect_complete_node(kFirst, DiskTrust::kUnverified);
  expect_complete_node(kSecond, DiskTrust::kUnverified);
}

TEST_F(CommonLogTest, ReplacedDirectoryDoesNotPinTheLog) {
  restore_directory(kSecond, MemoryFileSystem(1));
  load_node(kFirst);
  load_node(kSecond);
  write_many_segments();
  expect_short_log();
}

TEST_F(CommonLogTest, CopyOfARunningNodeReleasesNoneOfItsWrites) {
  constexpr const char* kCopy = "/host/copy";
  get_directory(kCopy) = MemoryFileSystem(get_directory(kSecond));
  load_node(kCopy);
  server_->remove_node(kCopy);
  server_->run_until_idle();
  write_entries(kSecond, 3, 3);
  restart_server();
  EXPECT_THAT(load_node(kSecond).contents.payloads, ElementsAre("1", "2", "3"));
}

TEST_F(CommonLogTest, MissingLogDamagesEveryNodeEvenAfterAReboot) {
  server_.reset();
  directories.erase(kLogPath);
  lose_power();
  restart_server(kOtherLogPath);
  EXPECT_EQ(load_node(kFirst).trust, DiskTrust::kDamaged);
  restart_server();
  EXPECT_EQ(load_node(kSecond).trust, DiskTrust::kDamaged);
}

TEST_F(CommonLogTest, LogThatWasOnlyUnmountedHasTheEntriesOfNodesThatHaveNotWrittenSince) {
  const MemoryFileSystem complete_log = get_directory(kLogPath);
  restore_directory(kLogPath, MemoryFileSystem(1));
  const HardState recovering = make_hard_state(1, RecoveringMember{.is_damaged = true});
  for (const char* path : {kFirst, kSecond}) {
    EXPECT_EQ(load_node(path).trust, DiskTrust::kDamaged);
    ASSERT_TRUE(server_->run_request(path, WriteLog{recovering}));
  }
  ASSERT_TRUE(server_->run_request(kSecond, make_write(1, {"new"})));
  server_->remove_node(kFirst);
  server_->run_until_idle();
  restart_server();
  EXPECT_THAT(load_node(kSecond).contents.payloads, ElementsAre("new"));

  restore_directory(kLogPath, complete_log);
  const RecordingLoader& loaded = load_node(kFirst);
  EXPECT_THAT(loaded.contents.payloads, ElementsAre("1", "2"));
  EXPECT_EQ(loaded.hard_state, recovering);
  EXPECT_THAT(load_node(kSecond).contents.payloads, IsEmpty());
}

TEST_F(CommonLogTest, ExportForAbsentNodeDoesNotReportARecordedLossAgain) {
  const MemoryFileSystem old_log = get_directory(kLogPath);
  restart_server();
  load_node(kSecond);
  write_entries(kSecond, 3, 3);
  restore_directory(kLogPath, MemoryFileSystem(1));
  ASSERT_EQ(load_node(kSecond).trust, DiskTrust::kDamaged);
  const HardState recovering = make_hard_state(1, RecoveringMember{.is_damaged = true});
  ASSERT_TRUE(server_->run_request(kSecond, WriteLog{recovering}));

  restore_directory(kLogPath, old_log);
  load_node(kFirst);
  write_many_segments();
  expect_short_log();

  const RecordingLoader& loaded = load_node(kSecond);
  EXPECT_THAT(loaded.contents.payloads, ElementsAre("1", "2"));
  EXPECT_EQ(loaded.trust, DiskTrust::kUnverified);
  EXPECT_EQ(loaded.hard_state, recovering);
}

TEST_F(CommonLogTest, CorruptLogIsQuarantinedAndItsNodesKeepTheirVotesAndCheckpoints) {
  activate_checkpoint(kFirst, 1);
  server_.reset();
  const std::string name = format_file_name(kSegmentFile, 1);
  std::string contents = get_directory(kLogPath).get_contents(name);
  contents.at(kSegmentHeaderBytes + kBatchHeaderBytes) ^= 1;
  get_directory(kLogPath).set_contents(name, contents);
  lose_power();

  restart_server(kOtherLogPath);
  EXPECT_EQ(load_node(kSecond).trust, DiskTrust::kDamaged);
  restart_server();
  const RecordingLoader& loaded = load_node(kFirst);
  EXPECT_EQ(loaded.trust, DiskTrust::kDamaged);
  EXPECT_EQ(loaded.hard_state, make_hard_state(1));
  EXPECT_EQ(loaded.contents, (LogContents{.checkpoint_index = 1}));
  EXPECT_EQ(get_directory(kLogPath).get_contents("quarantine-00000001/" + name), contents);
}

TEST_F(CommonLogTest, NodeThatCannotExportStartsElsewhereWithAllItsEntries) {
  get_directory(kSecond).get_faults().is_full = true;
  Status status;
  server_->remove_node(kSecond, &status);
  server_->run_until_idle();
  EXPECT_FALSE(status);
  get_directory(kSecond).get_faults() = {};
  TestServer other(*this, kOtherLogPath);
  EXPECT_THAT((*other.add_node(kSecond))->loaded.contents.payloads, ElementsAre("1", "2"));
}

}  // namespace
}  // namespace slotkv
