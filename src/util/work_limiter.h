#pragma once

#include <cstdint>
#include <functional>
#include <stdexcept>

#include "util/memory_limits.h"
#include "util/result.h"

namespace slotkv {

// Ends a computation that runs too long, and reads no clock for a short one. Also holds the limit
// on its working memory.
class WorkLimiter {
 public:
  // A step is a table lookup, or the processing of kBytesPerStep bytes.
  static constexpr size_t kStepsPerCheck = 16'384;
  static constexpr size_t kBytesPerStep = 32;

  // `check_time` fails once the present computation must end.
  explicit WorkLimiter(std::function<Status()> check_time) : check_time_(std::move(check_time)) {}

  size_t get_max_element_count() const { return max_element_count_; }
  void set_max_element_count(size_t count) { max_element_count_ = count; }

  void reset_steps() { step_count_ = 0; }
  // Must be called within run_within_limit, from which it may unwind.
  void add_steps(size_t step_count, size_t byte_count = 0) {
    step_count_ += step_count + byte_count / kBytesPerStep;
    if (step_count_ >= kStepsPerCheck) [[unlikely]] {
      check_limit();
    }
  }

  // After a failure, the caller must roll back what `compute` has changed.
  template <typename Function>
  static Status run_within_limit(const Function& compute) {
    try {
      compute();
      return {};
    } catch (const LimitExceeded& exception) {
      return Error{exception.what()};
    }
  }

 private:
  struct LimitExceeded : std::runtime_error {
    using std::runtime_error::runtime_error;
  };

  void check_limit();

  std::function<Status()> check_time_;
  size_t step_count_ = 0;  // Since the last check.
  size_t max_element_count_ = kMaxCollectedElementCount;
};

}  // namespace slotkv
