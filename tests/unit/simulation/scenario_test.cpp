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
  EXPECT_GT(measure_coverage({kForcedRecovery}).forced_recovery_count, 0);
}

TEST(ScenarioTest, SharedServerSeedsReplayExactlyAndShareTheirWork) {
  const auto measure_coverage = [](Feature feature) {
    const FeatureSelection selection{.required = {feature}, .draws_others = false};
    ServerCoverage total;
    for (uint64_t seed = 1; seed <= 5; ++seed) {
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
  const ServerCoverage without_faults = measure_coverage(Feature::kSharedServers);
  EXPECT_GT(without_faults.shared_commit_count, 100);
  EXPECT_GT(without_faults.tick_wait_count, 0);
  EXPECT_GT(measure_coverage(Feature::kMoveNode).export_task_count, 0);
  EXPECT_GT(measure_coverage(Feature::kMoveCrashedNodes).foreign_read_count, 0);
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
