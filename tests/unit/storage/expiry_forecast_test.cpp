#include "storage/effects/mutation.h"
#include "storage/expiry/expiry_burst_detector.h"
#include "unit/storage/storage_test_support.h"

namespace slotkv {
namespace {

constexpr UnixTime kBurstTime = kStartTime + 10s;

class ExpiryForecastTest : public testing::Test {
 protected:
  ExpiryForecastTest() {
    state.undo_log.set_recording(false);
    tables.set_slot_status(compute_slot("{a}"), kStableStatus);
    tables.set_slot_status(compute_slot("{b}"), kStableStatus);
  }
  void TearDown() override { apply_structural_effect(state, {.kind = EffectKind::kDeleteAllKeys}); }

  // The deadlines are spread evenly over [`deadline`, `deadline` + `spread`).
  void write_keys(std::string_view prefix, int key_count, UnixTime deadline,
                  Milliseconds spread = 0ms) {
    for (int index = 0; index < key_count; ++index) {
      const std::string key = format_text("{}{}", prefix, index);
      const UnixTime time = deadline + spread * index / key_count;
      apply_key_effect(state, {.kind = EffectKind::kSetString, .key = key, .time = time},
                       state.context.hasher.make_key(key));
    }
  }

  // Returns the bursts that the detector reports within 20 s.
  std::vector<ExpiryBurst> detect_bursts() {
    std::vector<ExpiryBurst> bursts;
    for (UnixTime now = kStartTime; now < kStartTime + 20s; now += 10ms) {
      if (const std::optional<ExpiryBurst> burst = state.burst_detector.detect_burst(now)) {
        bursts.push_back(*burst);
      }
    }
    return bursts;
  }

  void build_forecast() {
    tables.begin_forecast({kStartTime, kBurstTime + 1s});
    while (tables.advance_forecasts(kStartTime, 100)) {
    }
  }

  LiveKeyCount count_live_keys(UnixTime now) const {
    return tables.find_forecast(now)->count_live_keys(now);
  }

  KeyspaceState state{/*hash_seed=*/1};
  TableStore& tables = state.tables;
};

TEST_F(ExpiryForecastTest, DetectorReportsABurstOnceAndInAdvance) {
  write_keys("{a}", 300'000, kBurstTime, 10ms);
  write_keys("{b}", 100'000, kNoDeadline);
  const std::vector<ExpiryBurst> bursts = detect_bursts();
  ASSERT_EQ(bursts.size(), 1);
  EXPECT_LT(bursts[0].first_time, kBurstTime - 900ms);
  EXPECT_GT(bursts[0].last_time, kBurstTime + 1s);
}

TEST_F(ExpiryForecastTest, DetectorReportsABurstOfFieldsWhoseHashesStayLive) {
  for (int index = 0; index < 150'000; ++index) {
    const std::string key = format_text("{{a}}{}", index);
    for (const auto& [name, deadline] :
         {std::pair{"seat", kBurstTime}, {"user", kBurstTime + 1h}}) {
      apply_key_effect(state,
                       {.kind = EffectKind::kSetExpiringField,
                        .type = ValueType::kHash,
                        .key = key,
                        .name = name,
                        .time = deadline},
                       state.context.hasher.make_key(key));
    }
  }
  const std::vector<ExpiryBurst> bursts = detect_bursts();
  ASSERT_EQ(bursts.size(), 1);
  EXPECT_LT(bursts[0].first_time, kBurstTime - 800ms);
}

TEST_F(ExpiryForecastTest, DetectorIgnoresASteadyExpiryRate) {
  write_keys("{a}", 400'000, kBurstTime, 1s);
  EXPECT_EQ(detect_bursts().size(), 0);
}

TEST_F(ExpiryForecastTest, CountStatesTheIntervalInWhichItHoldsAndMarksNoKey) {
  write_keys("{a}hold", 3000, kBurstTime);
  write_keys("{a}cart", 20, kBurstTime + 500ms);
  write_keys("{b}order", 7, kNoDeadline);
  build_forecast();

  using testing::FieldsAre;
  EXPECT_THAT(count_live_keys(kBurstTime), FieldsAre(27, kBurstTime, kBurstTime + 500ms));
  EXPECT_THAT(count_live_keys(kBurstTime + 1s),
              FieldsAre(7, kBurstTime + 500ms, kBurstTime + 1001ms));
  EXPECT_THAT(
      tables.find_forecast(kBurstTime)->count_live_keys_in_slot(kBurstTime, compute_slot("a")),
      FieldsAre(20, kBurstTime, kBurstTime + 500ms));
  EXPECT_EQ(tables.get_summary_tree().get_total().unmarked_key_count, 3027);
}

TEST_F(ExpiryForecastTest, FollowsRenewalsAndNewAndDroppedTables) {
  write_keys("{a}hold", 3000, kBurstTime);
  build_forecast();

  write_keys("{a}hold", 100, kBurstTime + 1h);
  EXPECT_EQ(count_live_keys(kBurstTime).key_count, 100);
  write_keys("{b}hold", 10'000, kBurstTime, 2ms);
  EXPECT_EQ(count_live_keys(kBurstTime).key_count, 5100);
  write_keys("{a}cart", 40'000, kNoDeadline);
  EXPECT_EQ(count_live_keys(kBurstTime).key_count, 45'100);
  apply_structural_effect(state, {.kind = EffectKind::kDropSlotTables, .slot = compute_slot("a")});
  EXPECT_EQ(count_live_keys(kBurstTime).key_count, 5000);
}

TEST_F(ExpiryForecastTest, IsUsedOnlyWhenNearlyCompleteAndWithinItsBurst) {
  write_keys("{a}", 140'000, kBurstTime);
  tables.begin_forecast({kBurstTime + 1ms, kBurstTime + 2ms});
  EXPECT_EQ(tables.find_forecast(kBurstTime + 1ms), nullptr);

  EXPECT_TRUE(tables.advance_forecasts(kStartTime, 20'000));
  EXPECT_EQ(tables.find_forecast(kBurstTime), nullptr);
  EXPECT_EQ(count_live_keys(kBurstTime + 2ms).key_count, 0);
  EXPECT_EQ(tables.find_forecast(kBurstTime + 3ms), nullptr);

  EXPECT_FALSE(tables.advance_forecasts(kBurstTime + 3ms, 1));
  EXPECT_EQ(tables.find_forecast(kBurstTime + 2ms), nullptr);
}

}  // namespace
}  // namespace slotkv
