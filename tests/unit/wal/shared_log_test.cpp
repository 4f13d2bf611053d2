#include "wal/shared_log.h"

#include <gtest/gtest.h>

#include "support/legacy_log_files.h"
#include "support/test_disk.h"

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
