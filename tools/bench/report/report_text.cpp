#include <cmath>

#include "bench/report/report.h"
#include "util/byte_size.h"

namespace slotkv::bench {
namespace {

using enum Metric;

// Formats 1234567 as "1,234,567".
std::string format_count(uint64_t count) {
  std::string text = std::to_string(count);
  for (size_t end = text.size(); end > 3; end -= 3) {
    text.insert(end - 3, ",");
  }
  return text;
}

std::string format_rate(double rate) { return format_count(std::llround(rate)); }

std::string format_row(std::string_view label, std::string_view text) {
  return format_text("  {:<19}{}\n", label, text);
}

std::string format_percentiles(const LatencyHistogram& histogram) {
  return format_text("p50 {:.2f} ms, p99 {:.2f} ms, p99.9 {:.2f} ms",
                     to_milliseconds(histogram.compute_percentile(50)),
                     to_milliseconds(histogram.compute_percentile(99)),
                     to_milliseconds(histogram.compute_percentile(99.9)));
}

double compute_ratio(uint64_t count, uint64_t total) {
  return divide_or_zero(count, static_cast<double>(total));
}

std::string format_heading(const RunDescription& run) {
  const double rate = run.target_operations_per_second;
  return format_text(
      "On-sale: {:g} s, {} profile, {}, random seed {}\n", run.duration_seconds, run.profile,
      rate > 0 ? format_text("open loop at {} operations/s", format_rate(rate)) : "closed loop",
      run.random_seed);
}

std::string format_performance(const Report& report) {
  const Statistics& totals = report.statistics;
  const Interval sum = report.sum_intervals();
  const double seconds = report.run.duration_seconds;
  std::string text = format_row(
      "Throughput",
      format_text("{} operations/s, {} checkouts/s",
                  format_rate(divide_or_zero(sum.operation_count, seconds)),
                  format_rate(divide_or_zero(sum.checkout_latency.count_samples(), seconds))));
  if (const double cpu_seconds = report.compute_server_cpu_seconds(); cpu_seconds > 0) {
    text += format_row("Efficiency",
                       format_text("{} operations per server CPU-second",
                                   format_rate(divide_or_zero(sum.operation_count, cpu_seconds))));
    text += format_row(
        "Server CPU",
        format_text("{:.2f} cores, {:.0f}% on primaries, {:.0f}% in the kernel",
                    cpu_seconds / seconds, divide_or_zero(totals[kPrimaryCpuUs], cpu_seconds * 1e4),
                    divide_or_zero(totals[kServerSystemCpuUs], cpu_seconds * 1e4)));
  }
  text +=
      format_row("Generator", format_text("{:.2f} cores, {:.1f} requests per batch",
                                          divide_or_zero(totals[kGeneratorCpuUs], seconds * 1e6),
                                          compute_ratio(totals[kRequests], totals[kBatches])));
  text += format_row("Checkout latency", format_percentiles(sum.checkout_latency));
  text += format_row("Longest stall",
                     format_text("{:.1f} ms", to_milliseconds(sum.checkout_latency.get_maximum())));
  text += format_row("Operation latency", format_percentiles(sum.operation_latency));
  text +=
      format_row("Reads", format_text("{:.0f}% of operations, {:.0f}% of them on replicas",
                                      100 * compute_ratio(totals[kReads], sum.operation_count),
                                      100 * compute_ratio(totals[kReplicaReads], totals[kReads])));
  return text;
}

std::string format_events(const Statistics& totals) {
  std::string text;
  // A row is omitted if all its counts are zero.
  const auto add_row = [&](std::string_view label,
                           std::initializer_list<std::pair<Metric, std::string_view>> cells) {
    std::string row;
    bool has_events = false;
    for (const auto& [metric, caption] : cells) {
      const uint64_t count = totals[metric];
      has_events |= count > 0;
      row += format_text("{}{} {}", row.empty() ? "" : ", ",
                         metric == kImportedBytes ? format_byte_size(count) : format_count(count),
                         caption);
    }
    text += has_events ? format_row(label, row) : "";
  };
  add_row("Holds", {{kHoldsGranted, "granted"},
                    {kHoldsDenied, "denied"},
                    {kHoldsRenewed, "renewed"},
                    {kExpiredHoldChecks, "checked after expiry"}});
  add_row(
      "Orders",
      {{kOrdersConfirmed, "confirmed"}, {kOrdersDeclined, "declined"}, {kSeatsSold, "seats sold"}});
  add_row("Checkout retries", {{kCheckoutsRegrouped, "regrouped after a migration"},
                               {kOrdersRecovered, "found already applied"}});
  add_row("Routing",
          {{kRedirects, "redirects"}, {kRetries, "retries"}, {kReconnects, "reconnects"}});
  add_row("Replicas", {{kReplicaReadsRefused, "reads refused"},
                       {kReplicaWritesRefused, "writes refused"},
                       {kReplicaWritesAccepted, "writes accepted"}});
  add_row("Not completed", {{kFailedOperations, "failed"},
                            {kUnknownOperations, "with unknown outcome"},
                            {kUnsentOperations, "never sent"}});
  add_row(
      "Migrations",
      {{kMigrations, "finished"}, {kMigratedSlots, "slots moved"}, {kMigratedKeys, "keys moved"}});
  add_row("Imports", {{kImportsCommitted, "committed"},
                      {kImportsRolledBack, "rolled back"},
                      {kImportedBytes, "imported"},
                      {kImportReconnects, "reconnects"},
                      {kImportRefusals, "IMPORTFULL"}});
  for (const std::string& example : totals.error_examples) {
    text += format_row("Error", example);
  }
  return text;
}

std::string format_checks(const Report& report) {
  const Statistics& totals = report.statistics;
  std::string text = format_row(
      "Audit", format_text("{}: {} reads, {} failed, {} of {} generator processes",
                           report.is_audit_complete() ? "complete" : "INCOMPLETE",
                           format_count(totals[kAuditReads]), format_count(totals[kAuditFailures]),
                           report.process_indexes.size(), report.run.process_count));
  text += format_row("Violations", format_count(totals.count_violations()));
  for (size_t index = 0; index < kViolationNames.size(); ++index) {
    if (const uint64_t count = totals.violation_counts[index]; count > 0) {
      text += format_row("", format_text("{} {}", format_count(count), kViolationNames[index]));
    }
  }
  for (const std::string& example : totals.violation_examples) {
    text += format_row("Example", example);
  }
  return text + format_row("Result", report.has_passed() ? "PASSED" : "FAILED");
}

}  // namespace

std::string format_report_text(const Report& report) {
  return format_heading(report.run) + format_performance(report) +
         format_events(report.statistics) + format_checks(report);
}

std::string format_progress_line(const RunDescription& run, size_t index,
                                 const Interval& interval) {
  return format_text(
      "{:6.{}f} s {:>10} operations/s  checkout p99 {:6.2f} ms  max {:6.1f} ms  {:>5} redirects  "
      "{} violations{}",
      compute_interval_end(run, index), run.interval_seconds < 1 ? 2 : 1,
      format_rate(compute_interval_rate(run, index, interval)),
      to_milliseconds(interval.checkout_latency.compute_percentile(99)),
      to_milliseconds(interval.checkout_latency.get_maximum()), interval.redirect_count,
      interval.violation_count,
      interval.shed_count > 0 ? format_text("  {} shed", format_count(interval.shed_count)) : "");
}

}  // namespace slotkv::bench
