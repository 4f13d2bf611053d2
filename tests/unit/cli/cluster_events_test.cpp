#include "cli/backup/cluster_events.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace slotkv::cli {
namespace {

using testing::ElementsAre;

class ClusterEventsTest : public testing::Test {
 protected:
  void add_flush(uint64_t shard_number, int64_t time_ms, uint64_t command_id = 0,
                 uint64_t mark_count = 1) {
    index_.streams.push_back({.shard_id = ShardId{shard_number},
                              .times = {make_unix_time(100), make_unix_time(9000)},
                              .events = {{.time = make_unix_time(time_ms),
                                          .mark_count = mark_count,
                                          .command_id = command_id}}});
  }

  // Returns the time and the shard count of each.
  std::vector<std::pair<int64_t, size_t>> list_events() const {
    std::vector<std::pair<int64_t, size_t>> events;
    for (const ClusterEvent& event : list_cluster_events(index_)) {
      events.emplace_back(to_unix_ms(event.time), event.shard_times.size());
    }
    return events;
  }

  ArchiveIndex index_;
};

TEST_F(ClusterEventsTest, FlushJoinsTheNearestOneOfAnotherShard) {
  add_flush(2, 1000);
  add_flush(1, 1600);
  add_flush(2, 1605);
  add_flush(3, 2700);
  EXPECT_THAT(list_events(),
              ElementsAre(std::pair(1000, 1), std::pair(1600, 2), std::pair(2700, 1)));
}

TEST_F(ClusterEventsTest, CommandIdJoinsAllRoundsAndNoOtherFlush) {
  add_flush(1, 1000, /*command_id=*/7);
  add_flush(2, 1001, /*command_id=*/8);
  add_flush(1, 1002, /*command_id=*/7);
  add_flush(2, 4000, /*command_id=*/7);
  EXPECT_THAT(list_events(), ElementsAre(std::pair(1000, 2), std::pair(1001, 1)));
}

TEST_F(ClusterEventsTest, FlushInACopyIsListedOnceUnlessItPrecedesAllStreams) {
  add_flush(1, 50, /*command_id=*/0, /*mark_count=*/0);
  add_flush(1, 2000);
  add_flush(1, 2000, /*command_id=*/0, /*mark_count=*/0);
  add_flush(1, 5000, /*command_id=*/0, /*mark_count=*/0);
  EXPECT_THAT(list_events(), ElementsAre(std::pair(2000, 1), std::pair(5000, 1)));
}

}  // namespace
}  // namespace slotkv::cli
