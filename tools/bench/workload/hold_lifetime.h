#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>

#include "bench/report/statistics.h"

namespace slotkv::bench {

// Time since the start of the run.
using RunTime = std::chrono::duration<int32_t, std::milli>;

// What a client knows about when one hold exists, using only its own monotonic clock.
//
// A hold's token is written by a single request and never again, so a hold that is gone stays gone.
// A write with an unknown outcome stays pending for good, which suspends the checks it could
// affect.
class HoldLifetime {
 public:
  enum class Write : uint8_t { kNone, kCreate, kRenew, kRemove };

  struct Observation {
    bool is_present = false;
    bool is_linearizable = false;
    bool was_gone = false;  // is_gone() before the request was sent.
    RunTime sent_at{};
    RunTime received_at{};
  };

  bool is_creation_pending() const { return pending_write_ == Write::kCreate; }
  bool is_gone() const { return is_gone_; }
  bool is_writable() const { return pending_write_ == Write::kNone && !is_gone_; }
  bool is_expired(RunTime time) const {
    return pending_write_ != Write::kRenew && time > expired_after_;
  }

  void set_pending_write(Write write) { pending_write_ = write; }
  // Records that the deadline is now between the two times.
  void set_deadline(RunTime earliest, RunTime latest);
  // Records that the hold was deleted, or was never created.
  void mark_gone();

  std::optional<Violation> check_observation(const Observation& observation);
  std::string describe_state() const;

 private:
  RunTime live_until_ = RunTime::min();
  RunTime expired_after_ = RunTime::max();
  Write pending_write_ = Write::kCreate;
  bool is_gone_ = false;
};

}  // namespace slotkv::bench
