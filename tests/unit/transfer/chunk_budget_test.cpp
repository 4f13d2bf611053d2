#include <gtest/gtest.h>

#include "unit/transfer/test_cluster.h"

namespace slotkv::transfer_test {
namespace {

constexpr size_t kSourceCount = 12;
constexpr uint64_t kBudgetBytes = 16 * kMiB;

// Many sources forward changes whose undo records make a slowly committing target defer chunks.
// The parameter tells whether the sources ignore the window that the target advertises.
class ChunkBudgetTest : public testing::TestWithParam<bool> {
 protected:
  static std::string make_cart_key(size_t shard_index) {
    return make_key(shard_index * kSlotsPerShard, "cart");
  }

  // Returns the last deadline.
  UnixTime renew_deadlines(size_t shard_index) {
    TestShard& source = cluster.get_shard(shard_index);
    KeyWriter writer(source.get_keyspace(), source.get_shard_time());
    const std::string key = make_cart_key(shard_index);
    UnixTime deadline = source.get_shard_time() + 1h;
    for (int index = 0; index < 15'000; ++index) {
      writer.set_deadline(source.get_keyspace().get_hasher().make_key(key), deadline += 1ms);
    }
    return deadline;
  }

  TestCluster cluster{kSourceCount + 1};
  TestShard& target = cluster.get_shard(kSourceCount);
};

INSTANTIATE_TEST_SUITE_P(Windows, ChunkBudgetTest, testing::Bool());

TEST_P(ChunkBudgetTest, ChunksOfAllSourcesShareTheInputEighthOfTheBudget) {
  target.memory_limits.import_budget_bytes = kBudgetBytes;
  cluster.config.max_bytes_per_iteration = 64 * kKiB;
  cluster.ignores_target_windows = GetParam();
  // No source seals its copy while the acknowledgements of its chunks are dropped.
  cluster.packet_filter = [](const Packet& packet) {
    const TransferMessage message = packet.decode_message();
    const auto* progress = std::get_if<MigrationProgress>(&message.body);
    return progress == nullptr || progress->chunk_count == 0;
  };
  for (size_t index = 0; index < kSourceCount; ++index) {
    TestShard& source = cluster.get_shard(index);
    const size_t slot_index = index * kSlotsPerShard;
    source.set_string(make_cart_key(index), std::string(4000, 'v'));
    for (int key_index = 0; key_index < 70; ++key_index) {
      source.set_string(make_key(slot_index, std::to_string(key_index)), std::string(1000, 'v'));
    }
    ASSERT_EQ(TestCluster::start_migration(source, make_slots(slot_index, slot_index), target),
              "OK");
  }
  cluster.run_for(100ms);
  std::vector<UnixTime> deadlines(kSourceCount);
  for (size_t index = 0; index < kSourceCount; ++index) {
    deadlines[index] = renew_deadlines(index);
  }
  cluster.packet_filter = {};
  cluster.faults.commit_probability = 0.2;

  uint64_t peak_buffer_bytes = 0;
  uint64_t peak_bytes = 0;
  const auto are_jobs_finished = [&] {
    const uint64_t total_bytes = target.get_transfers().get_import_gauges().import_memory_bytes;
    const MemoryUsage usage = target.get_keyspace().get_memory_usage();
    peak_bytes = std::max(peak_bytes, total_bytes);
    peak_buffer_bytes =
        std::max(peak_buffer_bytes, total_bytes - usage.staged_bytes - usage.dropped_staged_bytes);
    return !target.get_transfers().has_unfinished_jobs();
  };
  ASSERT_TRUE(cluster.run_until(are_jobs_finished));

  EXPECT_GT(peak_buffer_bytes, kBudgetBytes / 32);
  // The messages without chunks of one iteration come on top.
  EXPECT_LE(peak_buffer_bytes, kBudgetBytes / 8 + 16 * kKiB);
  EXPECT_LE(peak_bytes, kBudgetBytes);
  KeyWriter reader(target.get_keyspace(), target.get_shard_time());
  for (size_t index = 0; index < kSourceCount; ++index) {
    const std::string key = make_cart_key(index);
    const Entry* entry = reader.find_key(target.get_keyspace().get_hasher().make_key(key));
    ASSERT_NE(entry, nullptr);
    EXPECT_EQ(entry->get_deadline(), deadlines[index]);
  }
}

}  // namespace
}  // namespace slotkv::transfer_test
