#pragma once

#include <cstddef>
#include <cstdint>

#include "transfer/rate_threshold.h"
#include "transfer/transfer_config.h"

namespace slotkv {

enum class StreamKind : uint8_t { kImport, kMigrationSource, kMigrationTarget };

// The state of one stream of transfer data in a TransferScheduler.
struct TransferStream {
  StreamKind kind;
  MonotonicTime turn_time;      // On the scheduler's clock, as is `last_charge_time`.
  int64_t remaining_bytes = 0;  // Of the turn. Negative after a unit that exceeded it.
  int64_t overpaid_bytes = 0;
  MonotonicTime last_charge_time = MonotonicTime::max();  // The maximum while the turn is unused.
};

// Divides TransferConfig::host_bytes_per_second among the transfers of all nodes of one server,
// which share an event loop and a log.
//
// A stream reserves a turn, which has a start time and a number of bytes, and waits on its own
// timer. Turns start one after another, so one tick has the data of about one stream, and the fixed
// cost of a step (log entry, job record, messages) is paid once for a whole turn. See
// journal/transfer-scheduler.md.
class TransferScheduler {
 public:
  // Far below the timeouts of transfers, which neither a large value nor other streams may trigger.
  static constexpr Duration kMaxDelay = 200ms;

  static size_t compute_turn_bytes(const TransferConfig& config);

  // The event loop calls these in turn, and sleeps between them.
  void begin_wait(MonotonicTime now) {
    busy_duration_ += now - now_;
    burst_busy_duration_ += now - now_;
  }
  void begin_iteration(MonotonicTime now, size_t node_count);
  // Adds requests of connections that are no import source.
  void add_requests(uint64_t request_count) { request_count_ += request_count; }

  // Whether streams need turns. The windows of TransferPacer suffice for a single node.
  bool is_limiting() const { return node_count_ > 1 && busy_threshold_.is_exceeded(); }
  // Reserves a turn for `stream` unless it has one. Requires is_limiting.
  void reserve_turn(TransferStream& stream, const TransferConfig& config);
  // The time until the turn of `stream`. Zero once it has started, or unless is_limiting.
  Duration get_delay(const TransferStream& stream) const;
  // A unit of any size may pass during a turn. Its excess delays later turns.
  void charge_bytes(TransferStream& stream, size_t byte_count) const;

 private:
  void postpone_turns_if_saturated();
  // Returns the earlier value of `next_time`, within now and kMaxDelay.
  MonotonicTime advance_clock(MonotonicTime& next_time, Duration duration) const;

  size_t node_count_ = 0;
  MonotonicTime now_;
  uint64_t request_count_ = 0;
  RateThreshold busy_threshold_{kBusyRequestsPerSecond};
  MonotonicTime load_interval_start_;
  Duration busy_duration_{};  // Since `load_interval_start_`.
  bool is_overloaded_ = false;
  MonotonicTime burst_interval_start_;
  Duration burst_busy_duration_{};  // Since `burst_interval_start_`.
  Duration postponement_credit_{};
  MonotonicTime next_import_time_;
  MonotonicTime next_migration_time_;
};

}  // namespace slotkv
