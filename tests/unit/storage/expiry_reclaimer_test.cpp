#include "storage/expiry/expiry_reclaimer.h"

#include "unit/storage/storage_test_support.h"

namespace slotkv {
namespace {

constexpr MonotonicTime kFirstStepTime{1s};
constexpr UnixTime kDeadline = kStartTime + 1ms;

class ExpiryReclaimerTest : public KeyspaceFixture {
 protected:
  uint64_t reclaim_keys(Duration elapsed) {
    return reclaimer.reclaim_keys(kFirstStepTime + elapsed, kDeadline);
  }

  ExpiryReclaimer reclaimer{keyspace};
};

TEST_F(ExpiryReclaimerTest, PacesABacklogAndThenCollectsKeys) {
  write_keys("{a}hold", 600, kDeadline);
  EXPECT_EQ(reclaim_keys(0us), 512);
  EXPECT_EQ(reclaimer.get_next_wakeup(), kFirstStepTime + 500us);
  EXPECT_EQ(reclaim_keys(499us), 0);
  EXPECT_EQ(reclaim_keys(500us), 88);
  EXPECT_EQ(reclaimer.get_next_wakeup(), MonotonicTime::max());

  write_keys("later", 10, kDeadline);
  EXPECT_EQ(reclaim_keys(50ms), 0);
  EXPECT_EQ(reclaim_keys(51ms), 10);
}

TEST_F(ExpiryReclaimerTest, BacklogShrinksWhileKeysAreAdded) {
  write_keys("{a}hold", 2000, kDeadline);
  EXPECT_EQ(reclaim_keys(0ms), 512);
  write_keys("{a}added", 3000, kDeadline);
  EXPECT_EQ(reclaim_keys(1ms), 3512);
  write_keys("{a}burst", 9000, kDeadline);
  EXPECT_EQ(reclaim_keys(2ms), 9512);
}

TEST_F(ExpiryReclaimerTest, PublishedKeysAreReclaimedInBoundedSteps) {
  write_keys("{a}hold", 2000, kDeadline);
  for (int index = 0; index < 9000; ++index) {
    staging_writer.set_string(make_key(format_text("{{b}}{}", index)), "v", kDeadline);
  }
  EXPECT_EQ(reclaim_keys(0ms), 512);
  keyspace.publish_staged_slot(staging_writer.get_staging_id(), compute_slot("b"),
                               MergePolicy::kKeepLiveKeys, kStartTime, nullptr);
  EXPECT_EQ(reclaim_keys(1ms), 4096);
}

TEST_F(ExpiryReclaimerTest, FieldBacklogShrinksWhileFieldsAreAdded) {
  writer.set_hash_field(make_key("seats"), "permanent", "v");
  for (int index = 0; index < 9000; ++index) {
    writer.set_hash_field(make_key("seats"), std::to_string(index), "v", kDeadline);
  }
  reclaim_keys(0ms);
  EXPECT_EQ(keyspace.take_reclaimed_field_count(), 9000);
}

TEST_F(ExpiryReclaimerTest, StepOfLongKeysWritesBoundedLogData) {
  write_keys("{a}" + std::string(60'000, 'k'), 2000, kDeadline);
  reclaim_keys(0ms);
  write_keys("{a}added", 2000, kDeadline + 1s);
  commit_batch(keyspace);
  EXPECT_GT(reclaim_keys(1ms), 0);
  EXPECT_LT(keyspace.get_open_effects().size(), 40 * kMiB);
}

TEST_F(ExpiryReclaimerTest, StepOfFieldsOfALongKeyWritesBoundedLogData) {
  const std::string name = "{a}" + std::string(60'000, 'k');
  writer.set_hash_field(make_key(name), "permanent", "v");
  for (int index = 0; index < 1000; ++index) {
    writer.set_hash_field(make_key(name), std::to_string(index), "v", kDeadline);
    commit_batch(keyspace);
  }
  reclaim_keys(0ms);
  EXPECT_LT(keyspace.get_open_effects().size(), 40 * kMiB);
  reclaim_keys(1ms);
  EXPECT_EQ(keyspace.take_reclaimed_field_count(), 1000);
}

TEST_F(ExpiryReclaimerTest, SuspendedBacklogRequestsNoWakeup) {
  write_keys("{a}hold", 600, kDeadline);
  EXPECT_EQ(reclaim_keys(0ms), 512);
  reclaimer.suspend_steps();
  EXPECT_EQ(reclaimer.get_next_wakeup(), MonotonicTime::max());
  EXPECT_EQ(reclaim_keys(1ms), 88);
}

}  // namespace
}  // namespace slotkv
