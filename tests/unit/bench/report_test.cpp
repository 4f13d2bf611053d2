#include "bench/report/report.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bench/cpu_monitor.h"

namespace slotkv::bench {
namespace {

using testing::HasSubstr;

Report make_report(uint32_t process_index, Duration checkout_latency, uint64_t checkout_count) {
  Report report{.run = {.profile = "pooled",
                        .duration_seconds = 2,
                        .interval_seconds = 2,
                        .process_count = 2},
                .process_indexes = {process_index},
                .timeline = {{.operation_count = 3000}}};
  report.timeline[0].checkout_latency.record_latency(checkout_latency, checkout_count);
  report.timeline[0].longest_checkout = format_text("process={}", process_index);
  report.statistics[Metric::kServerUserCpuUs] = process_index == 0 ? 500'000 : 0;
  return report;
}

TEST(LatencyHistogramTest, PercentileIsAtMostOneBucketTooHigh) {
  for (int64_t latency_us = 1; latency_us < 100'000'000; latency_us += 1 + latency_us / 50) {
    LatencyHistogram histogram;
    histogram.record_latency(Duration(latency_us), 99);
    histogram.record_latency(1h);
    ASSERT_GE(histogram.compute_percentile(99).count(), latency_us);
    ASSERT_LE(histogram.compute_percentile(99).count(), latency_us + latency_us / 64);
    ASSERT_EQ(histogram.compute_percentile(99.9), 1h);
  }
}

TEST(ReportTest, SurvivesAJsonRoundTrip) {
  Report report = make_report(0, 1234us, 10);
  report.statistics.record_violation(Violation::kLostWrite, "cart");
  report.statistics.record_error("OOM");
  EXPECT_EQ(*parse_report_json(format_report_json(report)), report);
  EXPECT_THAT(parse_report_json("{}").get_error().message, HasSubstr("not a slotkv-bench report"));
}

TEST(ReportTest, MergeAddsCountsAndRecomputesPercentiles) {
  Report report = make_report(0, 100us, 98);
  ASSERT_TRUE(report.merge_from(make_report(1, 80ms, 2)));
  const std::string text = format_report_text(report);
  EXPECT_THAT(text, HasSubstr("3,000 operations/s, 50 checkouts/s"));
  EXPECT_THAT(text, HasSubstr("12,000 operations per server CPU-second"));
  EXPECT_THAT(text, HasSubstr("p50 0.10 ms, p99 80.00 ms"));
  EXPECT_EQ(report.timeline[0].longest_checkout, "process=1");
}

TEST(ReportTest, MergeRejectsRepeatedProcessesAndOtherRuns) {
  Report report = make_report(0, 1ms, 1);
  EXPECT_EQ(report.merge_from(make_report(0, 1ms, 1)).get_error().message,
            "two reports include process index 0");
  Report other_run = make_report(1, 1ms, 1);
  other_run.run.measurement_start_unix_ms = 5;
  EXPECT_THAT(report.merge_from(other_run).get_error().message, HasSubstr("different runs"));
}

TEST(ReportTest, FailsOnAViolationOrAnIncompleteAudit) {
  Report report = make_report(0, 1ms, 1);
  EXPECT_TRUE(report.has_passed());
  report.statistics[Metric::kAuditFailures] = 1;
  EXPECT_FALSE(report.has_passed());
  report.statistics[Metric::kAuditFailures] = 0;
  report.statistics.record_violation(Violation::kSeatSoldTwice, "seat");
  EXPECT_FALSE(report.has_passed());
}

TEST(ServerCpuTest, CountsARestartedProcessFromZero) {
  const auto parse = [](int process_id, std::string_view role, double user_seconds) {
    return parse_cpu_sample(format_text("process_id:{}\r\nrole:{}\r\nused_cpu_user:{}\r\n",
                                        process_id, role, user_seconds));
  };
  Statistics statistics;
  add_cpu_usage(parse(7, "master", 1.5), parse(7, "master", 2), statistics);
  add_cpu_usage(parse(7, "master", 2), parse(8, "slave", 3), statistics);
  EXPECT_EQ(statistics[Metric::kServerUserCpuUs], 3'500'000);
  EXPECT_EQ(statistics[Metric::kPrimaryCpuUs], 500'000);
}

}  // namespace
}  // namespace slotkv::bench
