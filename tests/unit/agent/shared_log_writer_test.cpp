#include "agent/shared_log_writer.h"

#include <gtest/gtest.h>

#include "support/test_agent.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr uint64_t kFileBytes = 4 * kKiB;
constexpr SharedPartitionId kPartitionId{1};

struct TestLog {
  explicit TestLog(uint64_t seed = 1) : random(seed), file_system(random()) {
    restart_agent();
    open_partition(kPartitionId);
    SLOTKV_CHECK(write_batch());
  }

  void restart_agent() {
    device.emplace(file_system);
    writer.emplace(*load_shared_log(file_system, marker_store), *device, marker_store, kFileBytes,
                   random());
    SLOTKV_CHECK(writer->prepare_files());
  }
  void add_record(const PartitionRecord& record) {
    SLOTKV_CHECK(writer->add_record(record, encode_value(record)));
  }
  void open_partition(SharedPartitionId id) {
    add_record({PartitionOperation::kOpen, id, 0, encode_value(PartitionOwner{})});
  }
  Status write_batch() {
    writer->start_write();
    device->finish_write();
    return *writer->take_write_result();
  }
  Status append_bytes(std::string_view bytes, SharedPartitionId id = kPartitionId) {
    add_record({PartitionOperation::kAppend, id, 0, bytes});
    return write_batch();
  }
  std::string describe_partition(SharedPartitionId id = kPartitionId) const {
    const SharedPartition* partition = writer->get_partitions().find_partition(id);
    return partition == nullptr
               ? "missing"
               : format_text("{} {}", partition->is_verified ? "verified" : "unverified",
                             partition->bytes.get_view());
  }

  Random random;
  MemoryFileSystem file_system;
  MemoryMarkerStore marker_store;
  std::optional<MemorySharedLog> device;
  std::optional<SharedLogWriter> writer;
};

TEST(SharedLogWriterTest, KeepsCompletedWritesThroughFailuresAndPowerLosses) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    TestLog log(seed);
    std::string durable_bytes;
    for (int restart_count = 0; restart_count < 6; ++restart_count) {
      log.file_system.get_faults() = {.error_probability = 0.1,
                                      .remaining_operation_count = log.random.draw_below(30)};
      const SharedPartition& partition = *log.writer->get_partitions().find_partition(kPartitionId);
      while (log.file_system.get_faults().remaining_operation_count > 0) {
        if (log.append_bytes(std::to_string(log.random()))) {
          durable_bytes = partition.bytes.get_view();
        }
      }
      log.file_system.get_faults() = {};
      if (log.random.draw_boolean(0.7)) {
        log.file_system.lose_power();
        log.marker_store.lose_power();
      }
      log.restart_agent();
      const SharedPartition* loaded = log.writer->get_partitions().find_partition(kPartitionId);
      ASSERT_TRUE(loaded != nullptr && loaded->bytes.get_view().starts_with(durable_bytes))
          << "seed=" << seed;
    }
  }
}

TEST(SharedLogWriterTest, CarriesAnIdlePartitionAlongWithoutGrowing) {
  constexpr SharedPartitionId kBusyId{2};
  TestLog log;
  ASSERT_TRUE(log.append_bytes("idle"));
  log.open_partition(kBusyId);
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(log.append_bytes(std::string(700, 'b'), kBusyId));
    log.add_record({PartitionOperation::kRelease, kBusyId, 700});
  }
  log.restart_agent();
  EXPECT_EQ(log.describe_partition(), "verified idle");
  EXPECT_EQ(log.file_system.count_used_bytes(), kSharedLogFileCount * kFileBytes);
}

TEST(SharedLogWriterTest, KeepsPartitionsUnverifiedOnceLoadedWithoutMarker) {
  TestLog log;
  ASSERT_TRUE(log.append_bytes("old"));
  log.marker_store.lose_power();
  log.restart_agent();
  log.open_partition(SharedPartitionId{2});
  ASSERT_TRUE(log.append_bytes("new", SharedPartitionId{2}));
  log.restart_agent();
  EXPECT_EQ(log.describe_partition(), "unverified old");
  EXPECT_EQ(log.describe_partition(SharedPartitionId{2}), "verified new");
}

TEST(SharedLogWriterTest, NeverRevivesThePartitionsOfAnOldCopy) {
  TestLog log;
  ASSERT_TRUE(log.append_bytes("old"));
  const MemoryFileSystem old_copy = log.file_system;
  ASSERT_TRUE(log.append_bytes("new"));
  log.file_system = old_copy;
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    log.restart_agent();
    EXPECT_EQ(log.describe_partition(), "missing");
    ASSERT_TRUE(restart_count == 0 || log.write_batch());
  }
}

TEST(SharedLogWriterTest, DetectsEveryCorruptByteThatLosesData) {
  TestLog log;
  for (const char letter : std::string_view("abcdefghij")) {
    ASSERT_TRUE(log.append_bytes({&letter, 1}));
  }
  size_t detected_count = 0;
  for (const std::string& path : log.file_system.list_paths()) {
    const std::string intact = log.file_system.get_contents(path);
    for (size_t offset = 0; offset < intact.size(); ++offset) {
      std::string corrupt = intact;
      corrupt[offset] ^= 1;
      log.file_system.set_contents(path, corrupt);
      log.restart_agent();
      const std::string description = log.describe_partition();
      ASSERT_TRUE(description == "missing" || description == "verified abcdefghij")
          << path << " offset=" << offset << ": " << description;
      detected_count += description == "missing" ? 1 : 0;
    }
    log.file_system.set_contents(path, intact);
  }
  EXPECT_GT(detected_count, 100);
}

TEST(SharedLogWriterTest, EvictsOnlyTheOldestPartitionsOfAbsentNodes) {
  TestLog log;
  for (const uint64_t id : {2, 3, 4}) {
    log.open_partition(SharedPartitionId{id});
    ASSERT_TRUE(
        log.append_bytes(std::string(kMaxSharedPartitionBytes, 'b'), SharedPartitionId{id}));
  }
  log.writer->evict_partitions([](SharedPartitionId id) { return id == kPartitionId; });
  EXPECT_EQ(log.writer->get_partitions().list_partition_ids(),
            (std::vector{kPartitionId, SharedPartitionId{3}, SharedPartitionId{4}}));
}

TEST(SharedLogWriterTest, EvictsSupersededPartitionsBeforeTheLatestOfANode) {
  TestLog log;
  for (const uint64_t id : {2, 3, 4, 5}) {
    const std::string owner = encode_value(PartitionOwner{NodeId{id == 2 ? 7U : 8U}});
    const PartitionRecord record{PartitionOperation::kOpen, SharedPartitionId{id}, 0, owner};
    ASSERT_TRUE(log.writer->add_record(record, encode_value(record)));
    ASSERT_TRUE(
        log.append_bytes(std::string(kMaxSharedPartitionBytes, 'b'), SharedPartitionId{id}));
  }
  log.writer->evict_partitions(
      [](SharedPartitionId id) { return id == kPartitionId || id.value == 5; });
  EXPECT_EQ(log.writer->get_partitions().list_partition_ids(),
            (std::vector{kPartitionId, SharedPartitionId{2}, SharedPartitionId{4},
                         SharedPartitionId{5}}));
}

}  // namespace
}  // namespace slotkv
