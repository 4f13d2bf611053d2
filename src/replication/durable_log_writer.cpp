#include "replication/durable_log_writer.h"

#include <algorithm>

#include "util/log.h"

namespace slotkv {

HardState& DurableLogWriter::modify_hard_state() {
  ++hard_state_version_;
  return hard_state_;
}

void DurableLogWriter::mark_log_durable() {
  durable_index_ = entries_.get_last().index;
  if (inflight_) {
    inflight_->is_extensible = false;
  }
}

void DurableLogWriter::handle_truncation(LogIndex index) {
  durable_index_ = std::min(durable_index_, index);
  if (inflight_ && inflight_->last_index) {
    inflight_->is_extensible &= index >= *inflight_->last_index;
    inflight_->last_index = std::min(*inflight_->last_index, index);
  }
}

void DurableLogWriter::request_activation(ActivateCheckpoint request, LogIndex required_index) {
  SLOTKV_CHECK(!activation_);
  activation_ = Activation{request, required_index};
}

void DurableLogWriter::handle_completion(const Status& status, bool is_hard_state_stored,
                                         MonotonicTime now) {
  SLOTKV_CHECK(inflight_);
  const InflightRequest request = *std::exchange(inflight_, std::nullopt);
  if (!request.is_activation) {
    if (status || is_hard_state_stored) {
      durable_version_ = request.hard_state_version;
    }
    complete_write(request, status, now);
  } else if (status) {
    activation_.reset();
    if (request.last_index) {
      durable_index_ = *request.last_index;
      // Only a successful write makes the disk healthy again, and no entry may be left to write.
      write_backoff_.clear_failures();
      ++hard_state_version_;
    }
  } else {
    if (!activation_->backoff.has_failed()) {
      log_error("checkpoint activation failed and will be retried: {}", status.get_error().message);
    }
    activation_->backoff.record_failure(now);
  }
}

void DurableLogWriter::complete_write(const InflightRequest& write, const Status& status,
                                      MonotonicTime now) {
  if (!status) {
    if (!write_backoff_.has_failed()) {
      log_error("log write failed and will be retried: {}", status.get_error().message);
    }
    write_backoff_.record_failure(now);
    return;
  }
  if (write_backoff_.has_failed()) {
    write_backoff_.clear_failures();
    log_info("log writes succeed again");
  }
  write_durations_.add_sample(now - write.start_time);
  durable_index_ = write.last_index.value_or(durable_index_);
}

// Only that checkpoint may be able to free the space, or to close the gap, that fails the writes.
// Its entries are committed, and it supersedes every entry that this node has acknowledged.
bool DurableLogWriter::can_replace_unwritten_entries() const {
  return write_backoff_.has_failed() && !activation_->request.discards_log &&
         durable_index_ < activation_->required_index;
}

MonotonicTime DurableLogWriter::get_activation_time() const {
  const bool is_ready = activation_ && (durable_index_ >= activation_->required_index ||
                                        can_replace_unwritten_entries());
  // The hard state comes first, so that no checkpoint on disk has a later term than it.
  return is_ready && is_hard_state_durable() ? activation_->backoff.get_retry_time()
                                             : MonotonicTime::max();
}

MonotonicTime DurableLogWriter::get_write_time() const {
  if (is_hard_state_durable() && durable_index_ == entries_.get_last().index) {
    return MonotonicTime::max();
  }
  return write_backoff_.get_retry_time();
}

MonotonicTime DurableLogWriter::get_next_wakeup() const {
  return inflight_ ? MonotonicTime::max() : std::min(get_activation_time(), get_write_time());
}

void DurableLogWriter::submit_next_request(MonotonicTime now) {
  if (inflight_) {
    extend_write();
  } else if (now >= get_activation_time()) {
    inflight_ = InflightRequest{.start_time = now, .is_activation = true};
    ActivateCheckpoint request = activation_->request;
    if (can_replace_unwritten_entries()) {
      request.discards_log = true;
      inflight_->last_index = activation_->required_index;
    }
    disk_.submit_request(request);
  } else if (now >= get_write_time()) {
    submit_write(now);
  }
}

WriteLog DurableLogWriter::take_entries_after(LogIndex index) {
  WriteLog write;
  const LogIndex last_index = entries_.get_last().index;
  write.entries.reserve(last_index - index);
  while (index < last_index) {
    write.entries.push_back(entries_.get_entry(++index));
    write.requires_sync = write.requires_sync || state_machine_.requires_sync(write.entries.back());
    inflight_->last_index = index;
    inflight_->is_extensible = true;
  }
  return write;
}

void DurableLogWriter::submit_write(MonotonicTime now) {
  inflight_ = InflightRequest{.start_time = now, .hard_state_version = hard_state_version_};
  WriteLog write = take_entries_after(durable_index_);
  if (!is_hard_state_durable()) {
    write.hard_state = hard_state_;
  }
  disk_.submit_request(std::move(write));
}

// Otherwise a node that has missed one group commit would be one behind until it has no new entry.
// No entry may become durable before the hard state with its term.
void DurableLogWriter::extend_write() {
  if (inflight_->is_extensible && *inflight_->last_index < entries_.get_last().index &&
      is_hard_state_durable() && !activation_ && disk_.can_extend_write()) {
    disk_.extend_write(take_entries_after(*inflight_->last_index));
  }
}

}  // namespace slotkv
