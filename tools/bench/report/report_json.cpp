#include <nlohmann/json.hpp>
#include <span>

#include "bench/report/report.h"

namespace slotkv::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunDescription, profile, target_operations_per_second,
                                   measurement_start_unix_ms, duration_seconds, interval_seconds,
                                   random_seed, process_count)

namespace {

using Json = nlohmann::json;
using Names = std::span<const std::string_view>;

Json encode_counts(Names names, std::span<const uint64_t> counts) {
  Json object;
  for (size_t index = 0; index < names.size(); ++index) {
    object[names[index]] = counts[index];
  }
  return object;
}

void decode_counts(const Json& object, Names names, std::span<uint64_t> counts) {
  for (size_t index = 0; index < names.size(); ++index) {
    object.at(names[index]).get_to(counts[index]);
  }
}

Json encode_percentiles(const LatencyHistogram& histogram) {
  return {{"p50", to_milliseconds(histogram.compute_percentile(50))},
          {"p99", to_milliseconds(histogram.compute_percentile(99))},
          {"p99.9", to_milliseconds(histogram.compute_percentile(99.9))},
          {"max", to_milliseconds(histogram.get_maximum())}};
}

LatencyHistogram decode_histogram(const Json& buckets) {
  LatencyHistogram histogram;
  for (const auto& [latency_us, count] : buckets.get<std::vector<LatencyHistogram::Bucket>>()) {
    histogram.record_latency(Duration(latency_us), count);
  }
  return histogram;
}

// Encodes the fields that an interval and the whole run have in common.
Json encode_summary(const Interval& interval, double operations_per_second) {
  return {{"operations", interval.operation_count},
          {"operations_per_second", operations_per_second},
          {"checkouts", interval.checkout_latency.count_samples()},
          {"checkout_latency_ms", encode_percentiles(interval.checkout_latency)},
          {"operation_latency_ms", encode_percentiles(interval.operation_latency)},
          {"longest_stall_ms", to_milliseconds(interval.checkout_latency.get_maximum())}};
}

Json encode_interval(const RunDescription& run, size_t index, const Interval& interval) {
  Json object = encode_summary(interval, compute_interval_rate(run, index, interval));
  object["end_seconds"] = compute_interval_end(run, index);
  object["redirects"] = interval.redirect_count;
  object["shed_requests"] = interval.shed_count;
  object["violation_count"] = interval.violation_count;
  object["longest_checkout"] = interval.longest_checkout;
  object["operation_histogram_us"] = interval.operation_latency.list_buckets();
  object["checkout_histogram_us"] = interval.checkout_latency.list_buckets();
  return object;
}

Interval decode_interval(const Json& object) {
  return {.operation_count = object.at("operations"),
          .redirect_count = object.at("redirects"),
          .violation_count = object.at("violation_count"),
          .operation_latency = decode_histogram(object.at("operation_histogram_us")),
          .checkout_latency = decode_histogram(object.at("checkout_histogram_us")),
          .longest_checkout = object.value("longest_checkout", ""),
          .shed_count = object.at("shed_requests")};
}

Report decode_report(const Json& object) {
  Report report;
  object.at("run").get_to(report.run);
  object.at("process_indexes").get_to(report.process_indexes);
  decode_counts(object.at("totals"), kMetricNames, report.statistics.metrics);
  decode_counts(object.at("violations"), kViolationNames, report.statistics.violation_counts);
  object.at("violation_examples").get_to(report.statistics.violation_examples);
  object.at("error_examples").get_to(report.statistics.error_examples);
  for (const Json& interval : object.at("timeline")) {
    report.timeline.push_back(decode_interval(interval));
  }
  return report;
}

}  // namespace

std::string format_report_json(const Report& report) {
  const Interval total = report.sum_intervals();
  const double cpu_seconds = report.compute_server_cpu_seconds();
  Json object =
      encode_summary(total, divide_or_zero(total.operation_count, report.run.duration_seconds));
  object["run"] = report.run;
  object["process_indexes"] = report.process_indexes;
  object["passed"] = report.has_passed();
  object["audit_complete"] = report.is_audit_complete();
  object["server_cpu_seconds"] = cpu_seconds;
  object["operations_per_server_cpu_second"] = divide_or_zero(total.operation_count, cpu_seconds);
  object["totals"] = encode_counts(kMetricNames, report.statistics.metrics);
  object["violation_count"] = report.statistics.count_violations();
  object["violations"] = encode_counts(kViolationNames, report.statistics.violation_counts);
  object["violation_examples"] = report.statistics.violation_examples;
  object["error_examples"] = report.statistics.error_examples;
  Json& timeline = object["timeline"] = Json::array();
  for (size_t index = 0; index < report.timeline.size(); ++index) {
    timeline.push_back(encode_interval(report.run, index, report.timeline[index]));
  }
  // Examples quote replies, which need not be UTF-8.
  return object.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

Result<Report> parse_report_json(std::string_view text) {
  try {
    return decode_report(Json::parse(text));
  } catch (const Json::exception& error) {
    return make_error("not a slotkv-bench report: {}", sanitize_text(error.what()));
  }
}

}  // namespace slotkv::bench
