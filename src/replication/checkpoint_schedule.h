#pragma once

#include <cstddef>
#include <cstdint>

#include "util/clock.h"

namespace slotkv {

// Staggers the checkpoints of a shard's members without messages. The shard time is divided into
// round-robin time slices, each long enough for one checkpoint. A member starts at the beginning of
// its last slice before the log would reach its limit, or else at the limit.
class CheckpointSchedule {
 public:
  struct Inputs {
    UnixTime shard_time;
    size_t member_index = 0;
    size_t member_count = 1;
    uint64_t state_bytes = 0;
    uint64_t log_bytes = 0;  // Since the last checkpoint.
    uint64_t max_log_bytes = 0;
  };

  // Returns whether a checkpoint should start now. Must be called whenever the log has grown.
  bool poll_start(const Inputs& inputs);

 private:
  UnixTime next_slice_time_;
  uint64_t last_slice_log_bytes_ = 0;
};

}  // namespace slotkv
