#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace slotkv {

// Recognizes a connection in *lockstep*: it sends a fixed number of requests, waits for their
// replies and immediately repeats. Any delay lowers its throughput.
class LockstepDetector {
 public:
  void record_request() { ++request_count_; }
  bool is_in_lockstep() const { return repetition_count_ == kMinRepetitionCount; }

  // Reports new input. `follows_reply` says that all earlier requests have just been answered.
  // Returns the number of requests in the previous input, or zero unless in lockstep.
  uint32_t record_input(bool follows_reply) {
    const bool is_repetition = follows_reply && request_count_ == previous_request_count_;
    repetition_count_ = is_repetition ? std::min(repetition_count_ + 1, kMinRepetitionCount) : 0;
    previous_request_count_ = std::exchange(request_count_, 0);
    return is_in_lockstep() ? previous_request_count_ : 0;
  }

 private:
  // A pool with spare connections rarely reuses one of them this often without a pause.
  static constexpr uint32_t kMinRepetitionCount = 32;

  uint32_t request_count_ = 0;
  uint32_t previous_request_count_ = 0;
  uint32_t repetition_count_ = 0;
};

}  // namespace slotkv
