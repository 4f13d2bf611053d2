#include "wal/shared_log.h"

#include <gtest/gtest.h>

#include "support/legacy_log_files.h"
#include "support/test_disk.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// The positions of the entries are (term, index) pairs.
using Positions = std::vector<std::pair<uint64_t, uint64_t>>;

void append_write(ByteBuffer& partition, uint64_t previous_term, const Positions& positions) {
  std::vector<LogEntry> entries;
  for (const auto& [term, index] : positions) {
    entries.emplace_back(LogEntryHeader{.position = {Term{term}, LogIndex{index}}},
                         std::to_string(index));
  }
  append_partition_write(partition, Term{previous_term}, entries);
}

TEST(SharedLogTest, ContinuesOnlyALogThatEndsInThePartition) {
  ByteBuffer partition;
  append_write(partition, 1, {{1, 5}, {2, 6}});
  append_write(partition, 2, {{2, 7}});
  const auto continue_log = [&](uint64_t term, uint64_t index) {
    Positions positions;
    for (const LogEntry& entry :
         read_partition_continuation(partition.get_view(), {Term{term}, LogIndex{index}})) {
      positions.emplace_back(entry.get_position().term.value, entry.get_position().index.value);
    }
    return positions;
  };
  EXPECT_EQ(continue_log(1, 4), (Positions{{1, 5}, {2, 6}, {2, 7}}));
  EXPECT_EQ(continue_log(1, 5), (Positions{{2, 6}, {2, 7}}));
  EXPECT_EQ(continue_log(2, 7), Positions{});
  EXPECT_EQ(continue_log(1, 3), Positions{});  // The directory is an old copy.
  EXPECT_EQ(continue_log(3, 6), Positions{});  // The directory has replaced entry 6.
}

TEST(SharedLogTest, AbsorbsAPartitionDespiteACrashAtAnyStep) {
  const auto read_partition =
      [](SharedPartitionId /*id*/) -> Result<std::optional<SharedPartition>> {
    SharedPartition partition;
    append_write(partition.bytes, 1, {{1, 2}, {1, 3}});
    return {std::move(partition)};
  };
  for (uint64_t seed = 0; seed < 536; ++seed) {
    TestDisk disk(seed);
    write_legacy_directory(disk, make_write(1, {"1"}).entries, SharedPartitionId{1});
    disk.file_system.get_faults().remaining_operation_count = seed % 67;
    static_cast<void>(disk.restart_process(read_partition));
    disk.file_system.get_faults() = {};
    const bool loses_power = seed % 2 == 0;
    if (loses_power) {
      disk.lose_power();
    }
    ASSERT_TRUE(disk.restart_process(read_partition));
    EXPECT_EQ(disk.loaded.contents.payloads, (std::vector<std::string>{"1", "2", "3"}))
        << "seed=" << seed;
    EXPECT_EQ(disk.loaded.trust, loses_power ? DiskTrust::kUnverified : DiskTrust::kVerified)
        << "seed=" << seed;
  }
}

// The node's directory has entry 1, and batch 2 of the shared log's 3 batches has entry 2.
class LegacyPartitionTest : public testing::Test {
 protected:
  static constexpr uint64_t kLogId = 7;
  static constexpr SharedPartitionId kPartitionId{1};

  LegacyPartitionTest() {
    ByteBuffer write;
    append_write(write, 1, {{1, 2}});
    append_batch({PartitionOperation::kOpen, kPartitionId});
    append_batch({PartitionOperation::kAppend, kPartitionId, 0, write.get_view()});
    append_batch({PartitionOperation::kOpen, SharedPartitionId{2}});
  }

  void append_batch(const PartitionRecord& record) {
    ByteBuffer records;
    append_value(records, record, kFormatVersion2);
    log_bytes_ += encode_shared_batch(kLogId, ++batch_count_, records.get_view());
  }

  static RecordingLoader load_node(const std::string& log_bytes,
                                   const std::optional<Marker>& marker) {
    MemoryFileSystem agent_directory(/*random_seed=*/1);
    agent_directory.set_contents(format_shared_log_name(0), log_bytes);
    TestDisk disk;
    write_legacy_directory(disk, make_write(1, {"1"}).entries, kPartitionId);
    EXPECT_TRUE(
        disk.restart_process([&](SharedPartitionId id) -> Result<std::optional<SharedPartition>> {
          return load_shared_log(agent_directory, marker)->partitions.take_partition(id);
        }));
    return disk.loaded;
  }

  const Marker marker_{.run_id = kLogId, .batch_count = 3};
  std::string log_bytes_;
  uint64_t batch_count_ = 0;
};

TEST_F(LegacyPartitionTest, IsVerifiedOnlyWithTheMarkerOfItsLog) {
  const RecordingLoader loaded = load_node(log_bytes_, marker_);
  EXPECT_EQ(loaded.contents.get_last_index(), 2);
  EXPECT_EQ(loaded.trust, DiskTrust::kVerified);
  EXPECT_EQ(load_node(log_bytes_, std::nullopt).trust, DiskTrust::kUnverified);
  EXPECT_EQ(load_node(log_bytes_, Marker{.run_id = kLogId + 1}).trust, DiskTrust::kUnverified);
}

TEST_F(LegacyPartitionTest, MissingOrOldLogDamagesTheNode) {
  EXPECT_EQ(load_node("", marker_).trust, DiskTrust::kDamaged);
  EXPECT_EQ(load_node("", std::nullopt).trust, DiskTrust::kDamaged);
  EXPECT_EQ(load_node(log_bytes_.substr(0, kMinSharedBlockBytes), marker_).trust,
            DiskTrust::kDamaged);
}

TEST_F(LegacyPartitionTest, EveryCorruptByteThatLosesAnEntryDamagesTheNode) {
  for (size_t offset = 0; offset < log_bytes_.size(); ++offset) {
    std::string corrupt_bytes = log_bytes_;
    corrupt_bytes[offset] ^= 1;
    for (const std::optional<Marker>& marker : {std::optional(marker_), std::optional<Marker>()}) {
      const RecordingLoader loaded = load_node(corrupt_bytes, marker);
      ASSERT_TRUE(loaded.contents.get_last_index() == 2 || loaded.trust == DiskTrust::kDamaged)
          << "offset=" << offset << " has_marker=" << marker.has_value();
    }
  }
}

TEST(SharedLogTest, HeaderThatIsTornAtAnyByteIsNotCorruption) {
  constexpr uint64_t kLogId = 7;
  const auto encode_batch = [](uint64_t sequence) {
    return encode_shared_batch(kLogId, sequence, {});
  };
  const auto load_log_id = [](const std::string& contents) {
    TestDisk disk(1);
    disk.file_system.set_contents(format_shared_log_name(0), contents);
    return load_shared_log(disk.file_system, std::nullopt)->log_id;
  };
  for (size_t written_bytes = 0; written_bytes < 32; ++written_bytes) {
    std::string contents = encode_batch(1) + encode_batch(2).substr(0, written_bytes);
    contents.resize(2 * kMinSharedBlockBytes, 'x');
    EXPECT_EQ(load_log_id(contents), kLogId) << written_bytes;
    EXPECT_EQ(load_log_id(contents + encode_batch(3)), 0) << written_bytes;
  }
}

}  // namespace
}  // namespace slotkv
