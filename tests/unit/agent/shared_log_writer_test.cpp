#include "agent/shared_log_writer.h"

#include <gtest/gtest.h>

#include "support/test_agent.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr uint64_t kFileBytes = 4 * kKiB;
constexpr SharedStreamId kStreamId{1};

struct TestLog {
  explicit TestLog(uint64_t seed = 1) : random(seed), file_system(random()) {
    restart_agent();
    open_stream(kStreamId);
    SLOTKV_CHECK(write_batch());
  }

  void restart_agent() {
    device.emplace(file_system);
    writer.emplace(*load_shared_log(file_system, marker_store), *device, marker_store, kFileBytes,
                   random());
    SLOTKV_CHECK(writer->prepare_files());
  }
  void add_record(const StreamRecord& record) {
    SLOTKV_CHECK(writer->add_record(record, encode_value(record)));
  }
  void open_stream(SharedStreamId id) {
    add_record({StreamOperation::kOpen, id, 0, encode_value(StreamOwner{})});
  }
  Status write_batch() {
    writer->start_write();
    device->finish_write();
    return *writer->take_write_result();
  }
  Status append_bytes(std::string_view bytes, SharedStreamId id = kStreamId) {
    add_record({StreamOperation::kAppend, id, 0, bytes});
    return write_batch();
  }
  std::string describe_stream(SharedStreamId id = kStreamId) const {
    const SharedStream* stream = writer->get_streams().find_stream(id);
    return stream == nullptr ? "missing"
                             : format_text("{} {}", stream->is_verified ? "verified" : "unverified",
                                           stream->bytes.get_view());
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
      const SharedStream& stream = *log.writer->get_streams().find_stream(kStreamId);
      while (log.file_system.get_faults().remaining_operation_count > 0) {
        if (log.append_bytes(std::to_string(log.random()))) {
          durable_bytes = stream.bytes.get_view();
        }
      }
      log.file_system.get_faults() = {};
      if (log.random.draw_boolean(0.7)) {
        log.file_system.lose_power();
        log.marker_store.lose_power();
      }
      log.restart_agent();
      const SharedStream* loaded = log.writer->get_streams().find_stream(kStreamId);
      ASSERT_TRUE(loaded != nullptr && loaded->bytes.get_view().starts_with(durable_bytes))
          << "seed=" << seed;
    }
  }
}

TEST(SharedLogWriterTest, CarriesAnIdleStreamAlongWithoutGrowing) {
  constexpr SharedStreamId kBusyId{2};
  TestLog log;
  ASSERT_TRUE(log.append_bytes("idle"));
  log.open_stream(kBusyId);
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(log.append_bytes(std::string(700, 'b'), kBusyId));
    log.add_record({StreamOperation::kRelease, kBusyId, 700});
  }
  log.restart_agent();
  EXPECT_EQ(log.describe_stream(), "verified idle");
  EXPECT_EQ(log.file_system.count_used_bytes(), kSharedLogFileCount * kFileBytes);
}

TEST(SharedLogWriterTest, KeepsStreamsUnverifiedOnceLoadedWithoutMarker) {
  TestLog log;
  ASSERT_TRUE(log.append_bytes("old"));
  log.marker_store.lose_power();
  log.restart_agent();
  log.open_stream(SharedStreamId{2});
  ASSERT_TRUE(log.append_bytes("new", SharedStreamId{2}));
  log.restart_agent();
  EXPECT_EQ(log.describe_stream(), "unverified old");
  EXPECT_EQ(log.describe_stream(SharedStreamId{2}), "verified new");
}

TEST(SharedLogWriterTest, NeverRevivesTheStreamsOfAnOldCopy) {
  TestLog log;
  ASSERT_TRUE(log.append_bytes("old"));
  const MemoryFileSystem old_copy = log.file_system;
  ASSERT_TRUE(log.append_bytes("new"));
  log.file_system = old_copy;
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    log.restart_agent();
    EXPECT_EQ(log.describe_stream(), "missing");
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
      const std::string description = log.describe_stream();
      ASSERT_TRUE(description == "missing" || description == "verified abcdefghij")
          << path << " offset=" << offset << ": " << description;
      detected_count += description == "missing" ? 1 : 0;
    }
    log.file_system.set_contents(path, intact);
  }
  EXPECT_GT(detected_count, 100);
}

TEST(SharedLogWriterTest, EvictsOnlyTheOldestStreamsOfAbsentNodes) {
  TestLog log;
  for (const uint64_t id : {2, 3, 4}) {
    log.open_stream(SharedStreamId{id});
    ASSERT_TRUE(log.append_bytes(std::string(kMaxSharedStreamBytes, 'b'), SharedStreamId{id}));
  }
  log.writer->evict_streams([](SharedStreamId id) { return id == kStreamId; });
  EXPECT_EQ(log.writer->get_streams().list_stream_ids(),
            (std::vector{kStreamId, SharedStreamId{3}, SharedStreamId{4}}));
}

TEST(SharedLogWriterTest, EvictsSupersededStreamsBeforeTheLatestOfANode) {
  TestLog log;
  for (const uint64_t id : {2, 3, 4, 5}) {
    const std::string owner = encode_value(StreamOwner{NodeId{id == 2 ? 7U : 8U}});
    const StreamRecord record{StreamOperation::kOpen, SharedStreamId{id}, 0, owner};
    ASSERT_TRUE(log.writer->add_record(record, encode_value(record)));
    ASSERT_TRUE(log.append_bytes(std::string(kMaxSharedStreamBytes, 'b'), SharedStreamId{id}));
  }
  log.writer->evict_streams([](SharedStreamId id) { return id == kStreamId || id.value == 5; });
  EXPECT_EQ(log.writer->get_streams().list_stream_ids(),
            (std::vector{kStreamId, SharedStreamId{2}, SharedStreamId{4}, SharedStreamId{5}}));
}

}  // namespace
}  // namespace slotkv
