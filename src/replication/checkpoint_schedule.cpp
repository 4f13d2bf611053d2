#include "replication/checkpoint_schedule.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "util/byte_size.h"

namespace slotkv {
namespace {

// The assumed rate of a paced checkpoint. On a slower disk, the members' checkpoints overlap.
constexpr uint64_t kStateBytesPerMillisecond = 256 * kKiB;
// Allows for a write rate that rises until the member's next slice.
constexpr uint64_t kGrowthMargin = 2;

UnixTime compute_next_slice_time(const CheckpointSchedule::Inputs& inputs) {
  // Rounding makes members agree whose state sizes differ slightly.
  const uint64_t slice_ms = std::bit_ceil(inputs.state_bytes / kStateBytesPerMillisecond);
  const uint64_t cycle_ms = slice_ms * inputs.member_count;
  const uint64_t elapsed_ms =
      (to_unix_ms(inputs.shard_time) + cycle_ms - slice_ms * inputs.member_index) % cycle_ms;
  return inputs.shard_time + Milliseconds(cycle_ms - elapsed_ms);
}

}  // namespace

bool CheckpointSchedule::poll_start(const Inputs& inputs) {
  if (inputs.log_bytes < last_slice_log_bytes_) {
    last_slice_log_bytes_ = 0;
  }
  uint64_t expected_bytes = inputs.log_bytes;
  if (inputs.shard_time >= next_slice_time_) {
    next_slice_time_ = compute_next_slice_time(inputs);
    const uint64_t growth_bytes =
        inputs.log_bytes - std::exchange(last_slice_log_bytes_, inputs.log_bytes);
    // The cap bounds the additional checkpoints under a high write rate.
    expected_bytes += std::min(kGrowthMargin * growth_bytes, inputs.max_log_bytes / 3);
  }
  return expected_bytes > inputs.max_log_bytes;
}

}  // namespace slotkv
