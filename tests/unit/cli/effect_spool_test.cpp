#include "cli/backup/effect_spool.h"

#include "storage/effects/slot_copier.h"
#include "unit/storage/storage_test_support.h"
#include "util/random.h"

namespace slotkv::cli {
namespace {

using Contents = std::multimap<std::string, std::string>;

void add_contents(const Keyspace& keyspace, Contents& contents) {
  KeyReader reader(keyspace, kStartTime);
  for (const std::string& name : list_sorted_keys(reader)) {
    contents.emplace(name, reader.find_key(keyspace.get_hasher().make_key(name))->get_string());
  }
}

class EffectSpoolTest : public KeyspaceFixture {
 protected:
  static constexpr uint64_t kSeed = 1;

  std::string draw_key_name() {
    return format_text("{{{}}}{}", random.draw_below(3), random.draw_below(20));
  }

  void run_random_write() {
    const std::string name = draw_key_name();
    const std::string other_name = draw_key_name();
    const SlotKey key = make_key(name);
    KeyWriter& target = random.draw_boolean(0.2) ? staging_writer : writer;
    if (random.draw_boolean(0.03)) {
      run_structural_write(key.get_slot());
    } else if (target.find_key(key) == nullptr) {
      target.set_string(key, std::to_string(random()), kNoDeadline);
    } else if (random.draw_boolean(0.2) && name != other_name) {
      target.rename_key(key, make_key(other_name));
    } else if (random.draw_boolean(0.2)) {
      target.delete_key(key);
    } else {
      target.write_string_range(key, random.draw_below(700), other_name);
    }
    commit_batch(keyspace);
  }

  void run_structural_write(Slot slot) {
    if (random.draw_boolean(0.1)) {
      writer.delete_all_keys();
    } else if (random.draw_boolean(0.1)) {
      keyspace.drop_staging(kTestStagingId);
    } else if (random.draw_boolean(0.2)) {
      keyspace.set_slot_status(slot, kDepartedStatus);
      keyspace.set_slot_status(slot, kStableStatus);
    } else {
      const auto policy = static_cast<MergePolicy>(random.draw_below(2));
      keyspace.publish_staged_slot(kTestStagingId, slot, policy, kStartTime);
    }
  }

  // Returns once `copier` has caught up. Splits its chunks at random bytes.
  void spool_writes(SlotCopier& copier, EffectSpool& spool, size_t min_write_count) {
    for (size_t count = 0; count < min_write_count || !copier.is_caught_up(); ++count) {
      run_random_write();
      ByteBuffer chunk;
      copier.read_chunk(kKiB, chunk);
      ASSERT_TRUE(is_ok(copier.get_status()));
      const size_t split_offset = random.draw_below(chunk.size() + 1);
      ASSERT_TRUE(is_ok(spool.append_bytes(chunk.get_view().substr(0, split_offset))));
      ASSERT_TRUE(is_ok(spool.append_bytes(chunk.get_view().substr(split_offset))));
    }
  }

  Random random{kSeed};
};

TEST_F(EffectSpoolTest, PartitionsHoldStateOfChangingKeyspaceAtOffset) {
  std::cout << "seed=" << kSeed << '\n';
  for (size_t copy_count = 0; copy_count < 40; ++copy_count) {
    EffectSpool spool(/*partition_count=*/1 + copy_count % 4);
    ASSERT_TRUE(is_ok(spool.open_file(testing::TempDir())));
    SlotCopier copier(keyspace, SIZE_MAX);
    spool_writes(copier, spool, /*min_write_count=*/300);
    const uint64_t offset = spool.get_end_offset();
    Contents expected;
    add_contents(keyspace, expected);
    spool_writes(copier, spool, /*min_write_count=*/30);

    Contents actual;
    ASSERT_TRUE(is_ok(spool.visit_partitions(offset, [&](const Keyspace& partition) {
      add_contents(partition, actual);
      return Status{};
    })));
    ASSERT_EQ(actual, expected);
  }
}

TEST_F(EffectSpoolTest, RejectsTruncatedEffect) {
  writer.set_string(make_key("key"), "value", kNoDeadline);
  EffectSpool spool(/*partition_count=*/1);
  ASSERT_TRUE(is_ok(spool.append_bytes(commit_batch(keyspace).substr(0, 6))));
  EXPECT_EQ(spool.build_control_state(/*end_offset=*/6).get_error().message,
            "the effect at offset 0 of the backup stream is incomplete");
  const auto accept_partition = [](const Keyspace&) { return Status{}; };
  EXPECT_EQ(spool.visit_partitions(/*end_offset=*/6, accept_partition).get_error().message,
            "the effect at offset 0 of the backup stream is incomplete");
}

TEST_F(EffectSpoolTest, RejectsUndecodableBytesBeyondTheLargestEffect) {
  const std::string bytes(2 * (kMaxValueBytes + kMaxKeyBytes) + 1, '\xff');
  EXPECT_EQ(EffectSpool(/*partition_count=*/1).append_bytes(bytes).get_error().message,
            "the effect at offset 0 of the backup stream is malformed");
}

}  // namespace
}  // namespace slotkv::cli
