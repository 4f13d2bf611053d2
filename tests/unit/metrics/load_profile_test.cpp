#include "metrics/load_profile.h"

#include <gtest/gtest.h>

#include <array>

namespace slotkv {
namespace {

class LoadProfileTest : public testing::Test {
 protected:
  void run_request(std::string_view name, Slot slot, Duration duration, double output_bytes) {
    const bool is_sample = profile.select_sample();
    sample_count += is_sample ? 1 : 0;
    if (is_sample || duration >= LoadProfile::kMinUnsampledDuration) {
      profile.record_request({1, static_cast<double>(duration / 1us), 0, output_bytes},
                             std::array{SampledKey{name, slot}}, is_sample, now);
    }
  }

  MonotonicTime now;
  LoadProfile profile{/*random_seed=*/1, now};
  size_t sample_count = 0;
};

TEST_F(LoadProfileTest, FindsHotKeysAmongAMillionFromFewSamples) {
  constexpr size_t kRequestCount = 1'000'000;
  for (size_t index = 0; index < kRequestCount; ++index) {
    if (index % 10'000 == 1) {
      run_request("script", Slot{1}, 5ms, 10);
    } else if (index % 16 == 0) {
      run_request("map", Slot{2}, 1us, 7500);
    } else {
      run_request(std::to_string(index), Slot{3}, 1us, 10);
    }
  }
  EXPECT_LT(sample_count, kRequestCount / 100);
  EXPECT_EQ(profile.get_slot_cost(Slot{1}).cpu_us, 500'000);
  EXPECT_NEAR(profile.get_slot_cost(Slot{2}).request_count, 62'500, 10'000);
  EXPECT_NEAR(profile.get_total_cost().request_count, kRequestCount, 1000);
  EXPECT_EQ(profile.get_recent_keys().by_cpu_us.list_heaviest_keys(1).at(0).name, "script");
  EXPECT_EQ(profile.get_recent_keys().by_network_bytes.list_heaviest_keys(1).at(0).name, "map");
}

TEST_F(LoadProfileTest, RecentRatesFollowTheLoad) {
  for (const std::string_view name : {"old", "new"}) {
    for (int second = 0; second < 8; ++second) {
      run_request(name, Slot{1}, 1ms, 0);
      profile.finish_period({.end_time = now += 1s});
    }
  }
  const std::vector<RankedKey> keys = profile.get_recent_keys().by_cpu_us.list_heaviest_keys(2);
  EXPECT_EQ(keys.at(0).name, "new");
  EXPECT_NEAR(keys.at(0).weight * (1.0s / profile.get_recent_duration(now)), 1000, 10);
  EXPECT_LT(keys.at(1).weight, keys.at(0).weight / 100);
}

TEST_F(LoadProfileTest, SessionCountsEachRequestOfItsSlotsUntilItEnds) {
  profile.set_session(HotKeySession{.slots = {{{Slot{1}, Slot{1}}}}, .end_time = now + 1s});
  for (int count = 0; count < 2000; ++count, now += 1ms) {
    run_request("selected", Slot{1}, 2us, 0);
    run_request("other", Slot{2}, 3us, 0);
  }
  const std::vector<RankedKey> keys = profile.get_session()->keys.by_cpu_us.list_heaviest_keys(9);
  ASSERT_EQ(keys.size(), 1);
  EXPECT_EQ(keys[0].weight, 2000);
  EXPECT_EQ(profile.get_session()->total_cost.cpu_us, 5000);
}

}  // namespace
}  // namespace slotkv
