#pragma once

#include <optional>

#include "replication/memory_log.h"
#include "replication/state_machine.h"
#include "util/duration_histogram.h"
#include "util/retry_backoff.h"
#include "wal/disk_request.h"

namespace slotkv {

// Drives DiskLane::kLog with one request in flight. Whatever is appended meanwhile joins it until
// its group commit starts, and then forms the next one. A failed request is repeated until it
// succeeds.
class DurableLogWriter {
 public:
  DurableLogWriter(const MemoryLog& entries, const StateMachine& state_machine, DiskQueue& disk)
      : entries_(entries), state_machine_(state_machine), disk_(disk) {}

  const HardState& get_hard_state() const { return hard_state_; }
  // The next write includes the caller's changes.
  HardState& modify_hard_state();
  // Sets the hard state without writing it.
  void restore_hard_state(HardState hard_state) { hard_state_ = std::move(hard_state); }
  bool is_hard_state_durable() const { return durable_version_ == hard_state_version_; }

  LogIndex get_durable_index() const { return durable_index_; }
  // Records that loading or a snapshot made the whole log durable.
  void mark_log_durable();
  // The entries after `index` are being replaced.
  void handle_truncation(LogIndex index);

  // Submits `request` once the log is durable through `required_index`. If log writes fail before
  // that index, the checkpoint replaces the written log instead.
  void request_activation(ActivateCheckpoint request, LogIndex required_index);
  bool has_pending_activation() const { return activation_.has_value(); }

  const DurationHistogram& get_write_durations() const { return write_durations_; }

  // `is_hard_state_stored` says that a failed write has made its hard state durable.
  void handle_completion(const Status& status, bool is_hard_state_stored, MonotonicTime now);
  void submit_next_request(MonotonicTime now);
  // The same while an iteration still has input to handle. It leaves a modified hard state, which
  // may be incomplete, to the end of the iteration.
  void submit_early_request(MonotonicTime now) {
    if (is_hard_state_durable()) {
      submit_next_request(now);
    }
  }
  MonotonicTime get_next_wakeup() const;

 private:
  // The limit is short, because the shard may be unavailable until a retry succeeds.
  static constexpr RetryBackoff kBackoff{100ms, 800ms};

  struct Activation {
    ActivateCheckpoint request;
    LogIndex required_index;
    RetryBackoff backoff = kBackoff;
  };
  struct InflightRequest {
    MonotonicTime start_time;
    bool is_activation = false;
    uint64_t hard_state_version = 0;
    std::optional<LogIndex> last_index;  // Absent if it has no entries.
    bool is_extensible = false;          // Whether it has entries, none of which has been replaced.
  };

  bool can_replace_unwritten_entries() const;
  MonotonicTime get_activation_time() const;
  MonotonicTime get_write_time() const;
  // Returns the entries after `index`, which become part of the request in flight.
  WriteLog take_entries_after(LogIndex index);
  void submit_write(MonotonicTime now);
  void extend_write();
  void complete_write(const InflightRequest& write, const Status& status, MonotonicTime now);

  const MemoryLog& entries_;
  const StateMachine& state_machine_;
  DiskQueue& disk_;
  HardState hard_state_;
  uint64_t hard_state_version_ = 0;
  uint64_t durable_version_ = 0;
  LogIndex durable_index_;
  std::optional<Activation> activation_;
  std::optional<InflightRequest> inflight_;
  RetryBackoff write_backoff_ = kBackoff;
  DurationHistogram write_durations_;
};

}  // namespace slotkv
