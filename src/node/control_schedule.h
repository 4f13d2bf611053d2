#pragma once

#include "replication/replication_types.h"
#include "util/byte_size.h"

namespace slotkv {

// What the control phases of a batch react to, besides messages, commands and records.
struct ControlInputs {
  ServingRole role = ServingRole::kUnconfigured;
  Term term;
  LogPosition membership_position;
  uint64_t map_version = 0;

  bool operator==(const ControlInputs&) const = default;
};

// Decides which batches of a paced node run the *control phases*: the control plane, the background
// jobs and a replica's transfers. They use more cache lines than the few requests of a tick, and
// rarely have work. See journal/control-phases.md.
class ControlSchedule {
 public:
  static constexpr Duration kInterval = 20ms;
  // Trimming, checkpoints and table maintenance must keep up with the entries.
  static constexpr uint64_t kMaxLogBytes = 128 * kKiB;

  // `log_offset` is the total size of the log's entries, from any origin.
  bool is_due(MonotonicTime now, const ControlInputs& inputs, uint64_t log_offset) const {
    return now >= due_time_ || inputs != inputs_ || log_offset - log_offset_ >= kMaxLogBytes;
  }
  // The latest time for the next run, or the maximum if nothing has been postponed since the last.
  MonotonicTime get_next_wakeup() const {
    return has_postponed_run_ ? due_time_ : MonotonicTime::max();
  }

  void record_run(MonotonicTime now, const ControlInputs& inputs, uint64_t log_offset) {
    has_postponed_run_ = false;
    due_time_ = now + kInterval;
    inputs_ = inputs;
    log_offset_ = log_offset;
  }
  void record_postponement() { has_postponed_run_ = true; }

 private:
  MonotonicTime due_time_ = MonotonicTime::min();
  ControlInputs inputs_;
  uint64_t log_offset_ = 0;
  bool has_postponed_run_ = false;
};

}  // namespace slotkv
