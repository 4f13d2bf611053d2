#include "transfer/transfer_scheduler.h"

#include <algorithm>
#include <utility>

namespace slotkv {
namespace {

constexpr size_t kTurnsPerSecond = 1024;
constexpr size_t kMinTurnBytes = 16 * kKiB;
// A stream that pauses for this long loses the rest of its turn. Otherwise all streams could resume
// in the same tick.
constexpr Duration kMaxPause = 10ms;
// A server's replicas log as much for other servers' primaries as its primaries cause there.
constexpr uint64_t kCopyCount = 3;
constexpr Duration kLoadInterval = 100ms;
constexpr Duration kBurstInterval = 6ms;
// The event loop is overloaded if it sleeps for less than this fraction of the time.
constexpr int kMinIdleDivisor = 10;

// The multiple of its bytes that a stream pays. An import yields less, since it must keep a rate.
uint64_t get_cost_factor(StreamKind kind, bool is_overloaded) {
  const uint64_t overload_factor = kind == StreamKind::kImport ? 2 : 4;
  return (kind == StreamKind::kMigrationSource ? 1 : kCopyCount) *
         (is_overloaded ? overload_factor : 1);
}

}  // namespace

size_t TransferScheduler::compute_turn_bytes(const TransferConfig& config) {
  return std::min(std::max(config.host_bytes_per_second / kTurnsPerSecond, kMinTurnBytes),
                  config.max_bytes_per_iteration);
}

void TransferScheduler::begin_iteration(MonotonicTime now, size_t node_count) {
  node_count_ = node_count;
  now_ = now;
  busy_threshold_.measure_rate(now, request_count_);
  if (const Duration duration = now - load_interval_start_; duration >= kLoadInterval) {
    is_overloaded_ = duration - busy_duration_ < duration / kMinIdleDivisor;
    load_interval_start_ = now;
    busy_duration_ = {};
  }
  postpone_turns_if_saturated();
}

// A burst of requests can end before is_overloaded_ reflects it. Turns then wait, for at most half
// of the time.
void TransferScheduler::postpone_turns_if_saturated() {
  const Duration duration = now_ - burst_interval_start_;
  if (duration < kBurstInterval) {
    return;
  }
  burst_interval_start_ = now_;
  const Duration idle_duration = duration - std::exchange(burst_busy_duration_, {});
  postponement_credit_ = std::min(postponement_credit_ + duration / 2, kLoadInterval);
  if (idle_duration < duration / kMinIdleDivisor && !is_overloaded_ &&
      postponement_credit_ >= duration) {
    postponement_credit_ -= duration;
    advance_clock(next_import_time_, duration);
    advance_clock(next_migration_time_, duration);
  }
}

void TransferScheduler::reserve_turn(TransferStream& stream, const TransferConfig& config) {
  if (stream.remaining_bytes > 0 && now_ - kMaxPause <= stream.last_charge_time) {
    return;
  }
  const auto turn_bytes = static_cast<int64_t>(compute_turn_bytes(config));
  // A reservation pays for the previous turn. Its minimum keeps turns apart, and is refunded later.
  const int64_t due_bytes = turn_bytes - stream.remaining_bytes - stream.overpaid_bytes;
  const int64_t byte_count = std::max(due_bytes, turn_bytes / 2);
  stream.overpaid_bytes = std::min(byte_count - due_bytes, turn_bytes / 2);
  const uint64_t factor = get_cost_factor(stream.kind, is_overloaded_);
  const Duration duration(Duration(1s).count() * factor * byte_count /
                          config.host_bytes_per_second);
  stream.turn_time = advance_clock(next_migration_time_, duration);
  if (stream.kind == StreamKind::kImport) {
    // Imports never wait for migrations, but leave them a quarter of the rate.
    stream.turn_time = advance_clock(next_import_time_, duration * 4 / 3);
  }
  stream.remaining_bytes = turn_bytes;
  stream.last_charge_time = MonotonicTime::max();
}

Duration TransferScheduler::get_delay(const TransferStream& stream) const {
  return is_limiting() ? std::max(stream.turn_time - now_, Duration{}) : Duration{};
}

void TransferScheduler::charge_bytes(TransferStream& stream, size_t byte_count) const {
  if (is_limiting() && byte_count > 0) {
    stream.remaining_bytes -= static_cast<int64_t>(byte_count);
    stream.last_charge_time = now_;
  }
}

MonotonicTime TransferScheduler::advance_clock(MonotonicTime& next_time, Duration duration) const {
  const MonotonicTime time = std::clamp(next_time, now_, now_ + kMaxDelay);
  next_time = time + duration;
  return time;
}

}  // namespace slotkv
