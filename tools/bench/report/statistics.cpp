#include "bench/report/statistics.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "util/text.h"

namespace slotkv::bench {
namespace {

constexpr size_t kMaxExampleCount = 20;
constexpr size_t kMaxExamplesPerViolation = 3;
constexpr size_t kMaxExampleBytes = 400;

void add_example(std::vector<std::string>& examples, std::string_view message) {
  std::string example = sanitize_text(message, kMaxExampleBytes);
  if (examples.size() < kMaxExampleCount && std::ranges::count(examples, example) == 0) {
    examples.push_back(std::move(example));
  }
}

}  // namespace

void Statistics::record_violation(Violation violation, std::string_view description) {
  const auto index = static_cast<size_t>(violation);
  if (++violation_counts[index] <= kMaxExamplesPerViolation) {
    add_example(violation_examples, format_text("{}: {}", kViolationNames[index], description));
  }
}

void Statistics::record_error(std::string_view message) { add_example(error_examples, message); }

uint64_t Statistics::count_violations() const {
  return std::accumulate(violation_counts.begin(), violation_counts.end(), uint64_t{0});
}

void Statistics::merge_from(const Statistics& other) {
  const uint64_t hot_counter_value =
      std::max((*this)[Metric::kHotCounterValue], other[Metric::kHotCounterValue]);
  std::ranges::transform(metrics, other.metrics, metrics.begin(), std::plus());
  (*this)[Metric::kHotCounterValue] = hot_counter_value;
  std::ranges::transform(violation_counts, other.violation_counts, violation_counts.begin(),
                         std::plus());
  for (const std::string& example : other.violation_examples) {
    add_example(violation_examples, example);
  }
  for (const std::string& example : other.error_examples) {
    add_example(error_examples, example);
  }
}

void Statistics::audit_hot_counters() {
  const Statistics& totals = *this;
  if (totals[Metric::kAuditFailures] > 0) {
    return;  // The final value may be missing.
  }
  const uint64_t value = totals[Metric::kHotCounterValue];
  const uint64_t increment_count = totals[Metric::kHotCounterIncrements];
  const uint64_t unknown_count = totals[Metric::kUnknownOperations];
  const uint64_t reply_sum = totals[Metric::kHotCounterReplySum];
  const std::string description =
      format_text("the hot counter is {} after {} increments and {} unknown operations", value,
                  increment_count, unknown_count);
  if (value < increment_count) {
    record_violation(Violation::kLostWrite, description);
  } else if (value > increment_count + unknown_count) {
    record_violation(Violation::kPhantomWrite, description);
  } else if (totals[Metric::kHotCounterReplies] == value && reply_sum != value * (value + 1) / 2) {
    record_violation(Violation::kWrongReply,
                     format_text("{}, but its replies add up to {}", description, reply_sum));
  }
}

}  // namespace slotkv::bench
