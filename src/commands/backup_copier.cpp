#include "commands/backup_copier.h"

#include "storage/transaction_table.h"
#include "util/log.h"

namespace slotkv {
namespace {

// The first two grow with the write rate, so that the copy outruns it.
constexpr size_t kBackupBytesPerBatch = 256 * kKiB;
constexpr size_t kBackupBufferBytes = kMiB;
constexpr size_t kMaxBackupBufferBytes = 4 * kMiB;
constexpr size_t kBacklogBytesPerBufferByte = 16;

}  // namespace

void BackupCopier::advance_copy(Keyspace& keyspace, UnixTime state_time) {
  if (const Status status = get_status(); !status) {
    return cancel_copy(status.get_error());
  }
  if (!copier_) {
    copier_ = std::make_unique<SlotCopier>(keyspace, options_.max_backlog_bytes);
  }
  // The duration of a continuous stream's copy is a gap in the backup.
  const uint64_t extra_bytes =
      options_.is_continuous ? kMaxBackupBufferBytes : copier_->get_pacer().get_debt_bytes();
  const size_t capacity = std::min({kBackupBufferBytes + extra_bytes, kMaxBackupBufferBytes,
                                    options_.max_backlog_bytes / kBacklogBytesPerBufferByte + 1});
  if (buffer_.size() < capacity) {
    copier_->read_chunk(
        std::min(kBackupBytesPerBatch + copier_->get_catch_up_bytes(), capacity - buffer_.size()),
        buffer_);
    buffer_snapshot_time_ = copier_->is_caught_up() ? std::optional(state_time) : std::nullopt;
  }
  if (std::exchange(is_pause_pending_, false)) {
    cut_ = {get_end_offset(), state_time};
  }
}

void BackupCopier::advance_continuous_copy(Keyspace& keyspace, ChangeHistory& history,
                                           const LogState& log) {
  if (!status_) {
    return;
  }
  if (log.term != options_.term) {
    return cancel_copy({"the primary's term has ended"});
  }
  if (!reader_ && log.is_confirmed_primary) {
    advance_copy(keyspace, log.clocks.shard_time);
    buffer_snapshot_time_.reset();
    if (copier_ && copier_->has_copied_all_keys()) {
      finish_continuous_copy(log);
    } else if (copier_) {
      copier_->get_pacer().disable_throttling();
    }
  }
  if (!reader_) {
    return;
  }
  if (const Status status = reader_->check_history(history); !status) {
    return cancel_copy(status.get_error());
  }
  history.add_reader(reader_->get_position().index);
  if (log.is_confirmed_primary) {
    update_time_bounds(history.get_last_index(), log);
    const bool is_drained = keyspace.count_slots(SlotState::kAbsent) == kSlotCount &&
                            keyspace.get_transactions().count_outcomes() == 0;
    drained_index_ =
        is_drained ? std::optional(drained_index_.value_or(log.last_position.index)) : std::nullopt;
  }
}

void BackupCopier::finish_continuous_copy(const LogState& log) {
  copier_->read_chunk(SIZE_MAX, buffer_);
  copier_.reset();
  reader_.emplace(log.last_position, options_.has_details);
  reader_->append_mark(log.clocks.shard_time, {log.clocks.monotonic_time, log.last_position},
                       buffer_);
  committed_bound_ = {log.last_position.index, log.clocks.shard_time};  // Once a client has it.
}

void BackupCopier::update_time_bounds(LogIndex commit_index, const LogState& log) {
  const TimeBound latest_bound{log.last_position.index, log.clocks.shard_time};
  if (latest_bound.index <= commit_index) {
    committed_bound_ = latest_bound;
    uncommitted_bound_.reset();
  } else if (!uncommitted_bound_) {
    uncommitted_bound_ = latest_bound;
  } else if (uncommitted_bound_->index <= commit_index) {
    committed_bound_ = std::exchange(uncommitted_bound_, latest_bound);
  }
}

void BackupCopier::start_after(LogPosition position, ChangeHistory& history) {
  reader_.emplace(position, options_.has_details);
  history.add_reader(position.index);
}

void BackupCopier::read_changes(const ChangeHistory& history, const ChangeReader::Clocks& now) {
  if (!reader_) {
    return;
  }
  if (const Status status = reader_->check_history(history); !status) {
    return cancel_copy(status.get_error());
  }
  reader_->read_changes(history, now, options_.max_chunk_bytes, buffer_);
  buffer_snapshot_time_ = committed_bound_ && reader_->is_caught_up(history)
                              ? std::optional(committed_bound_->time - 1ms)
                              : std::nullopt;
  is_drained_ = drained_index_ && *drained_index_ <= reader_->get_position().index;
}

std::optional<BackupChunk> BackupCopier::peek_chunk() const {
  if (!copier_ && !reader_) {
    return std::nullopt;
  }
  const std::string_view bytes = buffer_.get_view().substr(0, options_.max_chunk_bytes);
  return BackupChunk{bytes, bytes.size() == buffer_.size() ? buffer_snapshot_time_ : std::nullopt};
}

void BackupCopier::consume_chunk(const BackupChunk& chunk, MonotonicTime now) {
  last_read_time_ = now;
  consumed_bytes_ += chunk.bytes.size();
  buffer_.consume_front(chunk.bytes.size());
  if (reader_ && buffer_.empty()) {
    buffer_ = {};  // The number of such streams has no limit.
  }
}

Status BackupCopier::check_can_cut() const {
  SLOTKV_RETURN_IF_ERROR(get_status());
  // From then on, every effect lengthens the copier.
  if (!copier_ || !copier_->has_copied_all_keys()) {
    return Error{"the stream has not copied all keys yet"};
  }
  return {};
}

Status BackupCopier::prepare_cut(MonotonicTime end_time) {
  SLOTKV_RETURN_IF_ERROR(check_can_cut());
  copier_->get_pacer().throttle_writers_until(end_time);
  return {};
}

Status BackupCopier::pause_writes(MonotonicTime end_time) {
  SLOTKV_RETURN_IF_ERROR(check_can_cut());
  pause_end_time_ = end_time;
  is_pause_pending_ = true;
  cut_.reset();
  return {};
}

Result<BackupCut> BackupCopier::resume_writes() {
  pause_end_time_ = MonotonicTime::min();
  SLOTKV_RETURN_IF_ERROR(prepare_cut(MonotonicTime::min()));
  const std::optional<BackupCut> cut = std::exchange(cut_, std::nullopt);
  if (!cut) {
    return Error{"writes were not paused"};
  }
  if (cut->offset != get_end_offset()) {
    return Error{"the pause has expired, and the shard has changed since"};
  }
  return *cut;
}

Status BackupCopier::get_status() const { return copier_ ? copier_->get_status() : status_; }

void BackupCopier::cancel_copy(Error reason) {
  if (status_) {
    log_warning("the backup stream failed: {}", reason.message);
    status_ = std::move(reason);
  }
  copier_.reset();
  reader_.reset();
  buffer_ = {};
  pause_end_time_ = MonotonicTime::min();
  is_pause_pending_ = false;
}

}  // namespace slotkv
