// A copier ends, with bounded chunks and linear output, beside a writer that is far faster than its
// reader and waits only while Keyspace::is_copier_backlogged.

#include "storage/effects/slot_copier.h"
#include "unit/storage/storage_test_support.h"
#include "util/random.h"
#include "util/slot_tags.h"

namespace slotkv {
namespace {

// The parameter selects a copier of slots, as for a migration, rather than of the whole state.
class CopyTerminationTest : public KeyspaceFixture, public testing::WithParamInterface<bool> {
 protected:
  static constexpr uint64_t kSeed = 1;
  static constexpr size_t kChunkBytes = 16 * kKiB;
  static constexpr size_t kWritesPerChunk = 4;
  static constexpr size_t kElementCount = 10'000;
  static constexpr size_t kForeignSlot = 2;  // A copier of slots has only the two before it.
  // Writers are not delayed until they have written about this much.
  static constexpr size_t kUnthrottledBytes = 6 * kMiB;

  CopyTerminationTest() {
    write_keys(make_name(0, "key"), kElementCount);
    write_keys(make_name(1, "key"), kElementCount);
    writer.set_string(make_key(names[0]), std::string(300 * kKiB, 'v'), kStartTime + 1h);
    for (size_t index = 0; index < kElementCount; ++index) {
      const std::string element = index == 0 ? "" : format_text("{:020}", index);
      writer.set_hash_field(make_key(names[1]), element, "value");
      writer.add_set_member(make_key(names[2]), element);
      writer.set_sorted_set_score(make_key(names[3]), element, 1);
      writer.insert_list_item(make_key(names[4]), index, element);
    }
    commit_batch(keyspace);
  }

  static std::string make_name(size_t slot_index, std::string_view suffix) {
    return format_text("{{{}}}{}", get_slot_hash_tag(make_slot(slot_index)), suffix);
  }
  std::string draw_new_name() { return make_name(random.draw_below(2), std::to_string(random())); }
  std::string& draw_large_name() { return names[random.draw_below(names.size())]; }
  void rename_value(std::string& name, const std::string& new_name) {
    writer.rename_key(make_key(name), make_key(new_name));
    name = new_name;
  }

  // Returns the size of the copier, or more than `max_bytes` if it has not ended by then.
  size_t copy_keyspace(const std::function<void()>& run_write, size_t max_bytes) {
    const auto copier = GetParam() ? std::make_unique<SlotCopier>(keyspace, slots, 8 * kMiB)
                                   : std::make_unique<SlotCopier>(keyspace, 8 * kMiB);
    Keyspace receiver(/*hash_seed=*/2);
    own_all_slots(receiver);
    size_t total_bytes = 0;
    while (!copier->is_caught_up() && total_bytes <= max_bytes && !HasFailure()) {
      for (size_t count = 0; count < kWritesPerChunk && !keyspace.is_copier_backlogged(); ++count) {
        run_write();
        commit_batch(keyspace);
      }
      ByteBuffer chunk;
      copier->read_chunk(kChunkBytes, chunk);
      if (copier->is_caught_up()) {
        copier->delete_aliases(chunk);
      }
      EXPECT_TRUE(is_ok(copier->get_status()));
      EXPECT_LE(chunk.size(), max_chunk_bytes);
      EXPECT_TRUE(is_ok(receiver.apply_effects(chunk.get_view())));
      total_bytes += chunk.size();
    }
    expect_equal_keys(receiver);
    return total_bytes;
  }

  void expect_equal_keys(const Keyspace& receiver) {
    const Savepoint savepoint = keyspace.get_savepoint();
    if (GetParam()) {
      keyspace.set_slot_status(make_slot(kForeignSlot), kDepartedStatus);
      keyspace.set_slot_status(make_slot(kForeignSlot), kStableStatus);
    }
    EXPECT_EQ(receiver.compute_digest(), keyspace.compute_digest());
    keyspace.roll_back_to(savepoint);
  }

  size_t measure_idle_bytes() {
    return copy_keyspace([] {}, SIZE_MAX);
  }
  void expect_linear_output(size_t unthrottled_bytes, const std::function<void()>& run_write) {
    const size_t max_bytes = (measure_idle_bytes() + unthrottled_bytes) * 3 / 2;
    EXPECT_LE(copy_keyspace(run_write, max_bytes), max_bytes) << "seed=" << kSeed;
  }

  Random random{kSeed};
  const SlotSet slots{{{Slot{0}, Slot{1}}}};
  size_t max_chunk_bytes = 2 * kChunkBytes;
  // The keys of one large value of each type, in the order of ValueType.
  std::vector<std::string> names{make_name(0, "string"), make_name(0, "hash"), make_name(1, "set"),
                                 make_name(1, "sorted"), make_name(1, "list")};
};

INSTANTIATE_TEST_SUITE_P(Copiers, CopyTerminationTest, testing::Bool());

TEST_P(CopyTerminationTest, RenamesCopyNoValueTwice) {
  expect_linear_output(0, [&] { rename_value(draw_large_name(), draw_new_name()); });
}

TEST_P(CopyTerminationTest, RenamesThroughForeignSlotCopyNoValueTwice) {
  expect_linear_output(0, [&] {
    std::string& name = draw_large_name();
    rename_value(name, make_name(kForeignSlot, "temporary"));
    rename_value(name, draw_new_name());
  });
}

TEST_P(CopyTerminationTest, PublicationsCopyNoSlotTwice) {
  expect_linear_output(0, [&] {
    // A slot cannot receive an import while it migrates.
    const std::string name = GetParam() ? make_name(kForeignSlot, "key") : draw_large_name();
    staging_writer.set_string(make_key(name), "staged", kNoDeadline);
    keyspace.publish_staged_slot(kTestStagingId, compute_slot(name), MergePolicy::kKeepLiveKeys,
                                 kStartTime);
  });
}

TEST_P(CopyTerminationTest, OutrunsStoredResults) {
  std::vector<ScoredMember> members;
  writer.find_key(make_key(names[3]))
      ->get_sorted_set()
      .visit_members(0, kElementCount, VisitOrder::kAscending,
                     [&](ScoredMember member) { members.push_back(member); });
  expect_linear_output(kUnthrottledBytes, [&] {
    writer.set_members(make_key(make_name(0, "result")), ValueType::kSortedSet, members);
  });
}

TEST_P(CopyTerminationTest, OutrunsCopiesThatReplaceTheirSources) {
  expect_linear_output(kUnthrottledBytes, [&] {
    const std::string& name = draw_large_name();
    std::string copy_name = make_name(kForeignSlot, "copy");
    writer.copy_key(make_key(name), make_key(copy_name));
    rename_value(copy_name, name);
  });
}

TEST_P(CopyTerminationTest, OutrunsQueueThatGrowsAheadOfCursor) {
  expect_linear_output(kUnthrottledBytes, [&] {
    for (size_t count = 0; count < 500; ++count) {
      writer.insert_list_item(make_key(names[4]), kElementCount, std::string(20, 'v'));
    }
    writer.erase_list_items(make_key(names[4]), 0, 500);
  });
}

TEST_P(CopyTerminationTest, OutrunsRefillsAfterDeletionOfAllKeys) {
  expect_linear_output(kUnthrottledBytes, [&] {
    writer.delete_all_keys();
    write_keys(make_name(0, "key"), kElementCount);
    write_keys(make_name(1, "key"), kElementCount);
  });
}

TEST_P(CopyTerminationTest, LongKeysAreNotRepeatedForEachElement) {
  const size_t short_key_bytes = measure_idle_bytes();
  for (std::string& name : names) {
    rename_value(name, name + std::string(65'000, 'k'));
  }
  commit_batch(keyspace);
  max_chunk_bytes = kChunkBytes + 7 * kMaxKeyBytes;
  const size_t max_bytes = 2 * (short_key_bytes + names.size() * kMaxKeyBytes);
  EXPECT_LE(copy_keyspace([] {}, max_bytes), max_bytes);
}

TEST_P(CopyTerminationTest, ChunkHasOneHugeElementAtMost) {
  const std::string value(256 * kKiB, 'v');
  for (size_t index = 0; index < 100; ++index) {
    writer.set_hash_field(make_key(names[1]), std::to_string(index), value);
  }
  commit_batch(keyspace);
  max_chunk_bytes += value.size();
  EXPECT_GT(measure_idle_bytes(), 100 * value.size());
}

}  // namespace
}  // namespace slotkv
