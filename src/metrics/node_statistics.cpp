#include "metrics/node_statistics.h"

#include <algorithm>

namespace slotkv {

void CommandStatistics::record_timed_call(Duration duration, MonotonicTime now, Random& random) {
  constexpr uint32_t kExactCallsPerSecond = 128;
  constexpr uint32_t kMaxSampleInterval = 255;
  durations.add_sample(duration, sample_weight);
  if (now >= next_second) {
    next_second = now + 1s;
    timed_call_count = 0;
  }
  // A random interval cannot lock onto a period of the workload.
  skip_count = ++timed_call_count < kExactCallsPerSecond
                   ? 0
                   : static_cast<uint32_t>(random.draw_below(kMaxSampleInterval));
  sample_weight = skip_count + 1;
}

std::string_view ErrorStatistics::extract_code(std::string_view message) {
  message = message.substr(0, kMaxCodeBytes + 1);
  return message.substr(0, message.find_first_of(" \r"));
}

void ErrorStatistics::record_error(std::string_view message, bool may_add_code) {
  constexpr size_t kMaxCodeCount = 128;
  const std::string_view code = extract_code(message);
  if (const auto entry = counts_.find(code); entry != counts_.end()) {
    ++entry->second;
    return;
  }
  const bool is_valid =
      may_add_code && !code.empty() && code.size() <= kMaxCodeBytes &&
      code.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ_") == std::string_view::npos;
  ++counts_[std::string(is_valid && counts_.size() < kMaxCodeCount ? code : "OTHER")];
}

uint64_t ErrorStatistics::count_errors() const {
  uint64_t total = 0;
  for (const auto& [code, count] : counts_) {
    total += count;
  }
  return total;
}

uint64_t NodeStatistics::count_calls() const {
  uint64_t total = 0;
  for (const CommandStatistics& command : commands) {
    total += command.call_count;
  }
  return total;
}

uint64_t NodeStatistics::compute_calls_per_second(MonotonicTime now) const {
  const CallCountSample& sample = call_count_samples.front();
  const Duration elapsed = std::max<Duration>(now - sample.time, 1s);
  return (count_calls() - sample.call_count) * (1s / 1ms) / (elapsed / 1ms);
}

}  // namespace slotkv
