#include "storage/expiry/expiry_reclaimer.h"

#include <algorithm>

namespace slotkv {
namespace {

constexpr Milliseconds kIdleInterval = 50ms;
constexpr Duration kBacklogInterval = 500us;
constexpr Duration kThrottledBacklogInterval = 20ms;
constexpr Duration kNotificationInterval =
    5ms;  // Replaces kIdleInterval while deletions are announced.
constexpr uint64_t kBacklogKeysPerStep = 512;
constexpr uint64_t kMaxKeysPerStep = 4096;

}  // namespace

uint64_t ExpiryReclaimer::reclaim_keys(MonotonicTime now, UnixTime shard_time, bool is_throttled) {
  const MonotonicTime step_time =
      is_throttled ? std::max(next_step_time_, next_throttled_step_time_) : next_step_time_;
  if (now < step_time) {
    if (is_throttled || keyspace_.records_events(kExpiredEvents)) {
      next_wakeup_ = step_time;  // The batch may have set an earlier deadline.
    }
    return 0;
  }
  next_throttled_step_time_ = now + kThrottledBacklogInterval;
  const KeyCounters old_counters = keyspace_.get_served_counters();
  // Deleting as many keys again as were added lets a backlog shrink under a high write rate.
  const uint64_t added_count = subtract_saturating(old_counters.expiring_key_count,
                                                   backlog_expiring_count_.value_or(UINT64_MAX));
  // A step may take as long as the writes since the last one. A publication adds keys much faster.
  const uint64_t max_key_count = kMaxKeysPerStep + keyspace_.get_recent_write_count();
  const bool has_backlog = keyspace_.reclaim_expired_keys(
      shard_time, std::min(kBacklogKeysPerStep + added_count, max_key_count));
  const KeyCounters counters = keyspace_.get_served_counters();
  if (has_backlog) {
    next_wakeup_ = next_step_time_ = now + kBacklogInterval;
  } else if (keyspace_.records_events(kExpiredEvents)) {
    next_step_time_ = now + kNotificationInterval;
    next_wakeup_ = keyspace_.may_expire_keys_by(shard_time + kIdleInterval) ? next_step_time_
                                                                            : now + kIdleInterval;
  } else {
    next_step_time_ = now + kIdleInterval;
    next_wakeup_ = MonotonicTime::max();
  }
  backlog_expiring_count_ = has_backlog ? std::optional(counters.expiring_key_count) : std::nullopt;
  return old_counters.key_count - counters.key_count;
}

}  // namespace slotkv
