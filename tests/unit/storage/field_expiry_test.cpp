#include "storage/effects/slot_copier.h"
#include "unit/storage/storage_test_support.h"

namespace slotkv {
namespace {

constexpr UnixTime kDeadline = kStartTime + 10ms;

class FieldReclaimTest : public KeyspaceFixture {
 protected:
  // Also writes one persistent field.
  void write_hash(std::string_view key, size_t expiring_count) {
    writer.set_hash_field(make_key(key), "owner", "value");
    for (size_t index = 0; index < expiring_count; ++index) {
      writer.set_hash_field(make_key(key), std::to_string(index), "value", kDeadline);
    }
    commit_batch(keyspace);
  }

  size_t count_stored_fields(std::string_view key) {
    return HashView(*writer.find_key(make_key(key))).count_fields();
  }

  std::string commit_events() {
    std::string names;
    visit_effects(commit_batch(keyspace), [&](const Effect& effect) {
      if (effect.kind == EffectKind::kKeyEvent) {
        names += format_text("{} ", kKeyEventSpecs.at(effect.index).name);
      }
    });
    return names;
  }
};

TEST_F(FieldReclaimTest, LargeHashIsReclaimedInBoundedSteps) {
  write_hash("seats", 50'000);
  EXPECT_FALSE(keyspace.reclaim_expired_keys(kDeadline - 1ms, 500));
  EXPECT_GT(keyspace.get_memory_usage().served_bytes, 50'000 * 35);
  for (size_t field_count = 50'000; field_count > 0; field_count -= 500) {
    ASSERT_EQ(count_stored_fields("seats"), field_count + 1);
    ASSERT_EQ(keyspace.reclaim_expired_keys(kDeadline, 500), field_count > 500);
  }
  EXPECT_LT(keyspace.get_memory_usage().served_bytes, 2000);
}

TEST_F(FieldReclaimTest, SmallHashesReturnToTheOrdinaryEncoding) {
  for (size_t index = 0; index < 5000; ++index) {
    write_hash(format_text("{{{}}}{}", index % 3, index), 1 + index % 4);
  }
  EXPECT_EQ(make_reader(10ms).count_keys(), 5000);
  for (size_t step = 0; keyspace.reclaim_expired_keys(kDeadline, 100); ++step) {
    ASSERT_LT(step, 200);
  }
  for (const Entry* entry : writer.list_keys("*")) {
    ASSERT_FALSE(entry->is_expiring_hash()) << entry->get_key();
  }
}

TEST_F(FieldReclaimTest, FieldIsReclaimedAfterTheTimeHasMovedBack) {
  write_hash("cart", 1);
  EXPECT_EQ(make_reader(10ms).count_keys(), 1);
  EXPECT_FALSE(keyspace.reclaim_expired_keys(kStartTime, 100));
  EXPECT_EQ(count_stored_fields("cart"), 2);
  EXPECT_FALSE(keyspace.reclaim_expired_keys(kDeadline, 100));
  EXPECT_EQ(count_stored_fields("cart"), 1);
}

TEST_F(FieldReclaimTest, EachExpiryIsAnnouncedOnce) {
  keyspace.set_event_classes(kExpiredEvents | kGenericEvents);
  write_hash("cart", 3);
  KeyWriter late_writer(keyspace, kDeadline);
  late_writer.set_hash_field(make_key("cart"), "0", "value", kDeadline + 1ms);
  EXPECT_EQ(commit_events(), "hexpired ");
  late_writer.delete_hash_field(make_key("cart"), "owner");
  for (const std::string_view expected : {"hexpired ", ""}) {
    keyspace.reclaim_expired_keys(kDeadline, 100);
    EXPECT_EQ(commit_events(), expected);
  }
  keyspace.reclaim_expired_keys(kDeadline + 1ms, 100);
  EXPECT_EQ(commit_events(), "hexpired del ");
}

TEST_F(FieldReclaimTest, DeadlineOfALargeValueChangesWithoutCopyingIt) {
  writer.set_hash_field(make_key("map"), "image", std::string(kMiB, 'x'));
  commit_batch(keyspace);
  writer.set_field_deadline(make_key("map"), "image", kDeadline);
  EXPECT_LT(keyspace.get_open_effects().size() + keyspace.get_undo_bytes(), 1000);
}

}  // namespace
}  // namespace slotkv
