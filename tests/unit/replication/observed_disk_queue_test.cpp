#include "replication/observed_disk_queue.h"

#include <gmock/gmock.h>

#include "unit/health/observer_fixture.h"

namespace slotkv {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

class NullDiskQueue final : public DiskQueue {
 public:
  void submit_request(DiskRequest /*request*/) override {}
};

class ObservedDiskQueueTest : public ObserverFixture {
 protected:
  void run_request(DiskRequest request) {
    const DiskLane lane = get_lane(request);
    queue.submit_request(std::move(request));
    queue.record_completion({lane, {}});
  }
  void abort_checkpoints(int checkpoint_count) {
    for (int index = 0; index < checkpoint_count; ++index) {
      run_request(BeginCheckpoint{});
      run_request(AbortCheckpoint{});
    }
  }
  std::vector<HealthProblem> list_problems() const {
    std::vector<HealthProblem> problems;
    queue.collect_problems(problems);
    return problems;
  }

  NullDiskQueue disk;
  DiskHealthMonitor monitor{clock, /*stall_timeout=*/1s, /*election_timeout=*/450ms};
  ObservedDiskQueue queue{disk, monitor};
};

TEST_F(ObservedDiskQueueTest, ReportsACheckpointWriteAfterThirtySeconds) {
  queue.submit_request(BeginCheckpoint{});
  queue.submit_request(AppendCheckpoint{});
  run_for(30s - 1ms);
  EXPECT_THAT(list_problems(), IsEmpty());
  run_for(1ms);
  EXPECT_THAT(list_problems(),
              ElementsAre(FieldsAre(HealthProblemKind::kCheckpoints,
                                    "a checkpoint write has stalled for 30 s", IsEmpty())));

  // The time that the second request has spent in the queue does not count.
  queue.record_completion({DiskLane::kBulk, {}});
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(ObservedDiskQueueTest, ReportsTheFourthConsecutiveAttemptUntilItIsActivated) {
  abort_checkpoints(3);
  EXPECT_THAT(list_problems(), IsEmpty());
  run_request(BeginCheckpoint{});
  run_request(FinishCheckpoint{});
  EXPECT_THAT(list_problems(),
              ElementsAre(FieldsAre(HealthProblemKind::kCheckpoints,
                                    "4 consecutive checkpoints or snapshots have not finished",
                                    IsEmpty())));

  run_request(ActivateCheckpoint{});
  abort_checkpoints(3);
  EXPECT_THAT(list_problems(), IsEmpty());
}

}  // namespace
}  // namespace slotkv
