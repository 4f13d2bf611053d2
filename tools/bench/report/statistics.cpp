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
  std::ranges::transform(metrics, other.metrics, metrics.begin(), std::plus());
  std::ranges::transform(violation_counts, other.violation_counts, violation_counts.begin(),
                         std::plus());
  for (const std::string& example : other.violation_examples) {
    add_example(violation_examples, example);
  }
  for (const std::string& example : other.error_examples) {
    add_example(error_examples, example);
  }
}

}  // namespace slotkv::bench
