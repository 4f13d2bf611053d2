#include "agent/shared_log_client.h"

#include <algorithm>

#include "util/log.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr size_t kFlushBytes = kMaxSharedPartitionBytes / 2;
constexpr Duration kFlushInterval = 1s;
// A partition outlasts short pauses of the ticks, because naming one costs two syncs.
constexpr Duration kUnusedPartitionTimeout = 3s;

}  // namespace

void SharedLogClient::submit_request(DiskRequest request) {
  if (get_lane(request) == DiskLane::kBulk) {
    return directory_.submit_request(std::move(request));
  }
  SLOTKV_CHECK(!request_);
  const auto* write = std::get_if<WriteLog>(&request);
  request_state_ =
      write != nullptr && try_shared_write(*write) ? RequestState::kShared : RequestState::kQueued;
  if (write == nullptr) {
    last_position_.reset();
  } else if (!write->entries.empty()) {
    last_position_ = write->entries.back().get_position();
  }
  request_ = std::move(request);
  advance_requests();
}

bool SharedLogClient::send_record(const PartitionRecord& record) {
  encoded_record_.clear();
  append_fixed(encoded_record_, static_cast<uint8_t>(NodeRequest::kLogRecord));
  append_value(encoded_record_, record, kFormatVersion2);
  return channel_.attachment &&
         channel_.attachment->output.write_message({{encoded_record_.get_view()}});
}

bool SharedLogClient::try_shared_write(const WriteLog& write) {
  if (!channel_.is_sharing || !partition_id_ || stored_partition_id_ != partition_id_ ||
      attachment_number_ != channel_.attachment_number || flush_backoff_.has_failed() ||
      write.hard_state || write.requires_sync || write.entries.empty() || !last_position_ ||
      write.entries.front().get_position().index != last_position_->index + 1) {
    return false;
  }
  size_t entry_bytes = 0;
  for (const LogEntry& entry : write.entries) {
    entry_bytes += entry.get_encoded().size();
  }
  if (entry_bytes > kMaxSharedMessageBytes) {
    return false;
  }
  encoded_write_.clear();
  append_partition_write(encoded_write_, last_position_->term, write.entries);
  if (unreleased_bytes_ + encoded_write_.size() > kMaxSharedPartitionBytes ||
      !send_record({PartitionOperation::kAppend, partition_id_, 0, encoded_write_.get_view()})) {
    return false;
  }
  ++channel_.attachment->record_count;
  unreleased_bytes_ += encoded_write_.size();
  if (unflushed_entries_.empty()) {
    first_unflushed_time_ = now_;
  }
  unflushed_entries_.insert(unflushed_entries_.end(), write.entries.begin(), write.entries.end());
  return true;
}

std::span<const DiskCompletion> SharedLogClient::collect_completions(
    std::span<const DiskCompletion> directory_completions, MonotonicTime now) {
  now_ = now;
  completions_.clear();
  update_partition();
  for (const DiskCompletion& completion : directory_completions) {
    if (completion.lane == DiskLane::kBulk) {
      completions_.push_back(completion);
    } else {
      finish_directory_write(completion);
    }
  }
  if (is_write_shared()) {
    if (partition_id_ &&
        channel_.attachment->durable_record_count == channel_.attachment->record_count) {
      ++channel_.statistics.shared_write_count;
      complete_request({});
    } else if (!partition_id_ || !channel_.is_sharing) {
      request_state_ = RequestState::kQueued;
    }
  }
  close_obsolete_partitions();
  advance_requests();
  return completions_;
}

void SharedLogClient::update_partition() {
  if (channel_.is_sharing) {
    last_sharing_time_ = now_;
  }
  if (std::exchange(attachment_number_, channel_.attachment_number) != channel_.attachment_number ||
      now_ - last_sharing_time_ >= kUnusedPartitionTimeout) {
    abandon_partition();
  }
  if (partition_id_ && channel_.attachment->memory.refused_partition_id == partition_id_.value)
      [[unlikely]] {
    if (!refusal_backoff_.has_failed()) {
      log_warning(
          "this node uses its own log, because another member of its shard uses the same agent's "
          "shared log");
    }
    refusal_backoff_.record_failure(now_);
    abandon_partition();
  }
  if (channel_.is_sharing && !partition_id_ && now_ >= refusal_backoff_.get_retry_time())
      [[unlikely]] {
    open_partition();
  }
}

void SharedLogClient::open_partition() {
  const std::optional<PartitionOwner> owner = find_owner_();
  if (const SharedPartitionId id{random_() | 1};
      owner && send_record({PartitionOperation::kOpen, id, 0, encode_value(*owner)})) {
    partition_id_ = id;
    open_record_number_ = ++channel_.attachment->record_count;
  }
}

void SharedLogClient::close_obsolete_partitions() {
  // During or after a failed write, the directory may name any of them.
  if (!obsolete_partition_ids_.empty() && !directory_write_ && !flush_backoff_.has_failed())
      [[unlikely]] {
    std::erase_if(obsolete_partition_ids_, [&](SharedPartitionId id) {
      return id != stored_partition_id_ && send_record({PartitionOperation::kClose, id});
    });
  }
}

void SharedLogClient::abandon_partition() {
  if (partition_id_) {
    discard_partition(std::exchange(partition_id_, {}));
    unreleased_bytes_ = 0;
  }
}

SharedPartitionId SharedLogClient::get_usable_partition_id() const {
  const bool is_durable = partition_id_ && attachment_number_ == channel_.attachment_number &&
                          channel_.attachment->durable_record_count >= open_record_number_;
  return is_durable ? partition_id_ : SharedPartitionId{};
}

MonotonicTime SharedLogClient::get_flush_time() const {
  if (directory_write_ || has_failed_request_) {
    return MonotonicTime::max();
  }
  if (stored_partition_id_ != get_usable_partition_id() || unreleased_bytes_ >= kFlushBytes) {
    return flush_backoff_.get_retry_time();
  }
  return unflushed_entries_.empty()
             ? MonotonicTime::max()
             : std::max(first_unflushed_time_ + kFlushInterval, flush_backoff_.get_retry_time());
}

MonotonicTime SharedLogClient::get_next_wakeup() const {
  return is_write_shared() && !channel_.is_sharing ? now_ : get_flush_time();
}

void SharedLogClient::advance_requests() {
  if (directory_write_) {
    return;
  }
  if (!request_ || request_state_ != RequestState::kQueued) {
    if (now_ >= get_flush_time()) {
      // At a lower write rate, prewriting segments is rare and makes the flushes cheaper.
      start_directory_write({.is_background = now_ - first_unflushed_time_ < kFlushInterval / 2});
    }
  } else if (auto* write = std::get_if<WriteLog>(&*request_)) {
    request_state_ = RequestState::kInDirectory;
    start_directory_write(std::move(*write));
  } else if (!unflushed_entries_.empty()) {
    start_directory_write({});
  } else {
    request_state_ = RequestState::kInDirectory;
    directory_write_ = {.partition_id = stored_partition_id_};
    directory_.submit_request(std::get<ActivateCheckpoint>(*request_));
  }
}

void SharedLogClient::start_directory_write(WriteLog write) {
  // Even if `write` fails, the directory no longer accepts the entries that it replaces.
  std::erase_if(unflushed_entries_, [&](const LogEntry& entry) {
    return !write.entries.empty() &&
           entry.get_position().index >= write.entries.front().get_position().index;
  });
  write.entries.insert(write.entries.begin(), unflushed_entries_.begin(), unflushed_entries_.end());
  directory_write_ = {unflushed_entries_.size(), unreleased_bytes_, get_usable_partition_id(),
                      now_};
  if (directory_write_->partition_id != stored_partition_id_) {
    write.shared_partition_id = directory_write_->partition_id;
  }
  directory_.submit_request(std::move(write));
}

void SharedLogClient::finish_directory_write(const DiskCompletion& completion) {
  const DirectoryWrite write = *std::exchange(directory_write_, std::nullopt);
  needs_maintenance_ |= completion.needs_maintenance;
  if (completion.status) {
    flush_backoff_.clear_failures();
    stored_partition_id_ = write.partition_id;
    unflushed_entries_.erase(
        unflushed_entries_.begin(),
        unflushed_entries_.begin() + static_cast<ptrdiff_t>(write.entry_count));
    first_unflushed_time_ = now_;
    if (write.partition_bytes > 0 && write.partition_id == partition_id_ && partition_id_) {
      unreleased_bytes_ -= write.partition_bytes;
      if (!send_record({PartitionOperation::kRelease, partition_id_, write.partition_bytes})) {
        abandon_partition();
      }
    }
  } else {
    flush_backoff_.record_failure(now_);
  }
  const bool is_activation_blocked =
      request_ && !completion.status && std::holds_alternative<ActivateCheckpoint>(*request_);
  if ((request_ && request_state_ == RequestState::kInDirectory) || is_activation_blocked) {
    complete_request(completion);
  }
}

void SharedLogClient::complete_request(DiskCompletion completion) {
  if (std::holds_alternative<WriteLog>(*request_)) {
    has_failed_request_ = !completion.status;
  }
  if (!completion.status) {
    last_position_.reset();
  }
  request_.reset();
  completion.needs_maintenance = std::exchange(needs_maintenance_, false);
  completions_.push_back(std::move(completion));
}

}  // namespace slotkv
