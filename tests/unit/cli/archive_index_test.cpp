#include "cli/backup/archive_index.h"

#include <gtest/gtest.h>

namespace slotkv::cli {
namespace {

TimeRange make_range(int64_t start_seconds, int64_t end_seconds) {
  return {make_unix_time(1000 * start_seconds), make_unix_time(1000 * end_seconds)};
}

TEST(ArchiveIndexTest, GapDoesNotCountTowardTheRetention) {
  const ArchiveIndex index{
      .retention = 10s,
      .streams = {{.times = make_range(100, 120)}, {.times = make_range(1000, 1004)}}};

  EXPECT_EQ(list_retained_ranges(index).front().start, make_unix_time(114'000) - kShardClockMargin);
}

TEST(ArchiveIndexTest, LastTimesOfLostSlotsAreRetained) {
  const SlotSet lost_slots{{{Slot{0}, Slot{9}}}};
  const SlotSet other_slots{{{Slot{10}, Slot{19}}}};
  const ArchiveIndex index{
      .retention = 10s,
      .streams = {{.times = make_range(100, 120)},
                  {.times = make_range(200, 300),
                   .slot_losses = {{{UnixTime::min(), UnixTime::max()}, lost_slots}}}}};

  const std::vector<TimeRange> ranges = list_retained_ranges(index);

  EXPECT_EQ(ranges.front().start, make_unix_time(290'000) - kShardClockMargin);
  EXPECT_EQ(ranges.back().start, make_unix_time(110'000) - kShardClockMargin);
  EXPECT_EQ(ranges.back().end, make_unix_time(120'000));
  EXPECT_EQ(find_newest_time(index, lost_slots), make_unix_time(120'000));
  EXPECT_EQ(find_newest_time(index, other_slots), make_unix_time(300'000));
}

}  // namespace
}  // namespace slotkv::cli
