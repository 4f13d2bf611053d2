#include "simulation/scenario.h"

#include <gtest/gtest.h>

namespace slotkv::simulation {
namespace {

TEST(ScenarioTest, SeedReplaysExactlyAndExercisesEveryActivity) {
  Coverage total;
  uint64_t previous_digest = 0;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    const ScenarioResult result = run_scenario(seed);
    EXPECT_EQ(run_scenario(seed).trace_digest, result.trace_digest) << "seed=" << seed;
    EXPECT_NE(result.trace_digest, previous_digest) << "seed=" << seed;
    previous_digest = result.trace_digest;
    total += result.coverage;
  }
  EXPECT_GT(total.succeeded_operation_count, 0);
  EXPECT_GT(total.slot_handoff_count, 0);
  EXPECT_GT(total.published_import_count, 0);
  EXPECT_GT(total.fault_count, 0);
}

TEST(ScenarioTest, SelectedFeaturesTakeEffect) {
  using enum Feature;
  const auto measure_coverage = [](std::vector<Feature> features) {
    const FeatureSelection selection{.required = std::move(features), .draws_others = false};
    Coverage total;
    for (uint64_t seed = 1; seed <= 2; ++seed) {
      total += run_scenario(seed, selection).coverage;
    }
    return total;
  };
  const Coverage activities = measure_coverage({kSingleFault, kScan, kReplaceNode});
  EXPECT_GT(activities.scan_count, 0);
  EXPECT_GT(activities.replacement_count, 0);
  EXPECT_GT(activities.longest_single_fault_outage, Duration{});
  EXPECT_EQ(activities.fault_count, 0);
  EXPECT_GT(measure_coverage({kProxy}).proxied_operation_count, 0);
  EXPECT_GT(measure_coverage({kProxy, kQueue}).delivered_job_count, 0);
  EXPECT_GT(measure_coverage({kCrossShard}).cross_shard_transaction_count, 100);
  EXPECT_GT(measure_coverage({kUpgrade}).upgraded_shard_count, 0);
  EXPECT_GT(measure_coverage({kUpgradeFromFormat4}).upgraded_shard_count, 0);
  EXPECT_GT(measure_coverage({kForcedRecovery}).forced_recovery_count, 0);
}

TEST(ScenarioTest, SharedServerSeedsReplayExactlyAndShareTheirWork) {
  const auto measure_coverage = [](std::vector<Feature> features, uint64_t seed_count) {
    features.push_back(Feature::kSharedServers);
    const FeatureSelection selection{.required = features, .draws_others = false};
    ServerCoverage total;
    for (uint64_t seed = 1; seed <= seed_count; ++seed) {
      const ScenarioResult result = run_scenario(seed, selection);
      EXPECT_EQ(result.violations, std::vector<std::string>()) << "seed=" << seed;
      if (seed <= 2) {
        EXPECT_EQ(run_scenario(seed, selection).trace_digest, result.trace_digest)
            << "seed=" << seed;
      }
      total += result.coverage.servers;
    }
    return total;
  };
  using enum Feature;
  // Cross-shard transactions make the nodes of one server write at the same time.
  const ServerCoverage without_faults = measure_coverage({kCrossShard}, 10);
  ServerCoverage with_faults = measure_coverage({kCutPower, kCrossShard}, 10);
  EXPECT_GT(with_faults.unverified_load_count, 0);
  const ServerCoverage with_empty_logs = measure_coverage({kEmptyCommonLog, kCrossShard}, 10);
  EXPECT_GT(with_empty_logs.damaged_load_count, 0);
  with_faults += with_empty_logs;
  for (const ServerCoverage& coverage : {without_faults, with_faults}) {
    EXPECT_GT(coverage.shared_commit_count, 3000);
    EXPECT_GT(coverage.tick_wait_count, 1500);
  }
  EXPECT_GT(measure_coverage({kMoveNode}, 5).export_task_count, 0);
  EXPECT_GT(measure_coverage({kMoveCrashedNodes}, 5).foreign_read_count, 0);
}

TEST(ScenarioTest, OperatorsRaceWithAutomaticRepairs) {
  for (const Feature feature : {Feature::kReplaceNode, Feature::kForcedRecovery}) {
    Coverage total;
    // Few seeds let the operator win, and each change of the workload selects other ones.
    const auto has_operator_won = [&] {
      return total.replacement_count + total.forced_recovery_count > 0;
    };
    for (uint64_t seed = 1; seed <= 4 || (seed <= 32 && !has_operator_won()); ++seed) {
      const ScenarioResult result = run_scenario(seed, {.required = {Feature::kRepair, feature}});
      EXPECT_EQ(result.violations, std::vector<std::string>{}) << "seed=" << seed;
      total += result.coverage;
    }
    EXPECT_TRUE(has_operator_won());
  }
}

}  // namespace
}  // namespace slotkv::simulation
