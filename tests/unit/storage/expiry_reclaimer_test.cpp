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
  EXPECT_EQ(reclaim_keys(2ms), 4096);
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
