#pragma once

#include <cstdint>
#include <optional>

#include "replication/replication_config.h"

namespace slotkv {

// Slows all writes while they outrun one voter, because after another voter's failure every commit
// would wait until this one has caught up. Writes then run at half the voter's rate, but at no less
// than a minimum, so one slow link or disk cannot stop the shard. A stalled voter delays nothing.
class CatchUpPacer {
 public:
  // Offsets in the log, in bytes.
  struct Progress {
    uint64_t acknowledged_offset = 0;
    uint64_t commit_offset = 0;
    uint64_t last_offset = 0;
  };

  void record_progress(MonotonicTime now, const Progress& progress,
                       const ReplicationConfig& config);
  bool is_pausing_writes() const { return debt_bytes_ > 0; }

 private:
  std::optional<Progress> progress_;
  MonotonicTime progress_time_;
  MonotonicTime acknowledgement_time_;
  double recent_bytes_ = 0;  // About what the voter acknowledges within kMaxCatchUpDuration.
  std::optional<MonotonicTime> overrun_start_time_;
  MonotonicTime pacing_end_time_;
  double debt_bytes_ = 0;  // Written beyond the permitted rate.
  MonotonicTime debt_start_time_;
};

}  // namespace slotkv
