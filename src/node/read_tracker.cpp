#include "node/read_tracker.h"

#include "replication/replicated_log.h"

namespace slotkv {
namespace {

constexpr Milliseconds kCheckInterval = 100ms;
constexpr Duration kRepeatInterval = 1s;
constexpr Duration kMaxPrimarySilence = 1s;

}  // namespace

// A primary that loses its quorum steps down.
bool ReadTracker::is_state_current() const {
  return node_.serving_state == ServingState::kPrimary ||
         (node_.serving_state == ServingState::kReplica && node_.log.is_lag_proven() &&
          node_.log.get_primary_silence() < kMaxPrimarySilence);
}

void ReadTracker::send_invalidations() {
  const MonotonicTime now = node_.now.monotonic;
  if (is_state_current()) {
    repeat_time_.reset();
  } else if (!repeat_time_ || table_.count_keys() > 0 ||
             (now >= *repeat_time_ && table_.count_prefixes() > 0)) {
    table_.invalidate_all_clients();
    repeat_time_ = now + kRepeatInterval;
  }
  next_wakeup_ = table_.get_clients().empty() ? MonotonicTime::max() : now + kCheckInterval;
  if (table_.get_next_deadline() != kNoDeadline) {
    // A replica without an upper bound of the primary's time keeps no key that has a deadline.
    const UnixTime shard_time =
        node_.serving_state == ServingState::kPrimary
            ? node_.log.get_shard_time()
            : node_.log.compute_max_primary_time().value_or(kNoDeadline - 1ms);
    table_.invalidate_expired_keys(shard_time);
    if (const UnixTime deadline = table_.get_next_deadline(); deadline != kNoDeadline) {
      next_wakeup_ = now + std::min<Milliseconds>(deadline - shard_time, kCheckInterval);
    }
  }
  const ClientLimits& limits = node_.settings.clients;
  table_.enforce_limits(limits.max_tracked_key_count, limits.max_tracking_bytes);
  sender_.send_invalidations(now);
  next_wakeup_ = std::min(next_wakeup_, sender_.get_next_wakeup());
}

}  // namespace slotkv
