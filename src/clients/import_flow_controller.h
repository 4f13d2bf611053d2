#pragma once

#include <optional>

#include "clients/connection_control.h"
#include "config/node_settings.h"

namespace slotkv {

// The backlog behind the import sources.
struct ImportLoad {
  size_t uncommitted_bytes = 0;
  bool has_lagging_member = false;
  size_t paced_iteration_bytes = 0;  // See TransferPacer.
  size_t max_iteration_bytes = 0;
};

// Whether `input` starts with IMPORT BEGIN or IMPORT APPLY, which may be incomplete.
bool starts_with_source_command(std::string_view input);

// Keeps import sources within their own shares of the connections, the input memory and the rate. A
// connection is a source while it is one of a job, or while its next request would make it one.
//
// Rate: sources share a quota, which is renewed while the log keeps up. Memory: from half of their
// buffer limit they are read one at a time, and a stalled one is closed. At the limit, the largest
// is closed.
class ImportFlowController {
 public:
  ImportFlowController(const ClientLimits& limits, const ClientConnectionMap& connections,
                       ConnectionControl& control)
      : limits_(limits), connections_(connections), control_(control) {}

  void set_time(MonotonicTime now) { now_ = now; }
  void set_max_buffer_bytes(size_t byte_count) {
    max_buffer_bytes_ = std::max(byte_count, kMinBufferLimitBytes);
  }
  void set_max_socket_count(size_t socket_count) { max_socket_count_ = socket_count; }
  // See ClientIo::find_shared_source_count.
  void set_shared_source_count(size_t* source_count) { shared_source_count_ = source_count; }
  size_t get_buffer_bytes() const { return buffer_bytes_; }
  size_t count_sources() const { return source_count_; }

  // After an error of either, the caller must close `connection` with that error.

  // Makes `connection` a source, if the sources' shares have room for it.
  Status admit_source(ClientConnection& connection);
  // Lets a few sources that have hung up run their remaining requests. They may be waiting for the
  // replies, but more often they have left, which only a reply would reveal.
  Status admit_hangup(ClientConnection& connection);

  void record_input(ClientConnection& source, size_t byte_count);
  void update_charge(ClientConnection& connection) {
    connection.source_charge.set_bytes(buffer_bytes_,
                                       connection.is_import_source ? connection.input.size() : 0);
    connection.source_count_charge.set_bytes(
        source_count_, connection.is_import_source && !connection.session.is_closing ? 1 : 0);
    if (shared_source_count_ != nullptr) {
      connection.shared_source_count_charge.set_bytes(*shared_source_count_,
                                                      connection.source_count_charge.get_bytes());
    }
    if (connection.is_preferred_source && connection.source_charge.get_bytes() == 0) [[unlikely]] {
      connection.is_preferred_source = false;
      next_selection_time_ = now_;
    }
  }
  bool allows_reading(const ClientConnection& connection) const;

  // Whether grant_quota has anything to do.
  bool needs_quota() const { return has_used_quota_ || !throttled_.empty(); }
  // Resumes sources in the order in which they paused, unless `load` is too high.
  void grant_quota(const ImportLoad& load);
  // Stops charging the import budget for the buffered input of connections whose jobs have ended.
  void release_former_sources(const TransferManager& transfers);

  bool needs_source_selection() const {
    return has_pressure() != next_selection_time_.has_value() ||
           buffer_bytes_ > max_buffer_bytes_ ||
           next_selection_time_.value_or(MonotonicTime::max()) <= now_;
  }
  void select_sources();
  MonotonicTime get_next_wakeup() const {
    return std::min(next_selection_time_.value_or(MonotonicTime::max()),
                    throttled_.empty() ? MonotonicTime::max() : next_grant_time_);
  }

 private:
  // Half of this exceeds what one loop iteration reads, so pausing at half keeps the limit.
  static constexpr size_t kMinBufferLimitBytes = 2 * kMiB;

  bool has_pressure() const { return buffer_bytes_ >= max_buffer_bytes_ / 2; }
  // The last quarter of the buffers is left to the requests that are nearly complete.
  size_t get_admission_limit() const { return max_buffer_bytes_ - max_buffer_bytes_ / 4; }
  // Beyond this, no further source is read beside the preferred ones.
  size_t get_selection_limit() const { return max_buffer_bytes_ - max_buffer_bytes_ / 8; }
  void resume_starved_sources();
  void end_pressure();
  // The longest paused is first. Omits those that wait for the quota.
  std::vector<ClientConnection*> list_paused_sources() const;
  Error describe_full_buffers() const;
  MonotonicTime compute_grant_time(const ImportLoad& load) const;

  const ClientLimits& limits_;
  const ClientConnectionMap& connections_;
  ConnectionControl& control_;
  MonotonicTime now_;
  size_t* shared_source_count_ = nullptr;

  int64_t quota_bytes_ = 0;
  bool has_used_quota_ = true;
  MonotonicTime last_grant_time_;
  MonotonicTime next_grant_time_;
  ConnectionList<&ClientConnection::throttle_hook> throttled_;

  size_t max_socket_count_ = SIZE_MAX;
  size_t source_count_ = 0;
  size_t drained_count_ = 0;

  size_t buffer_bytes_ = 0;
  size_t max_buffer_bytes_ = kMinBufferLimitBytes;
  MonotonicTime next_release_time_;
  MonotonicTime next_starvation_check_time_;
  std::optional<MonotonicTime> next_selection_time_;  // Present while only preferred sources read.
};

}  // namespace slotkv
