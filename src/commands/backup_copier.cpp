#include "commands/backup_copier.h"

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

void BackupCopier::advance_continuous_copy(Keyspace& keyspace, UnixTime state_time,
                                           UnixTime shard_time) {
  if (copier_ && copier_->has_copied_all_keys() && get_end_offset() != marked_offset_) {
    append_mark(marked_offset_ == 0 ? shard_time : state_time);
  }
  advance_copy(keyspace, shard_time - 1ms);
  if (copier_) {
    copier_->get_pacer().disable_throttling();
  }
}

void BackupCopier::append_mark(UnixTime time) {
  std::array<char, sizeof(int64_t)> value{};
  store_fixed(value.data(), to_unix_ms(time));
  copier_->append_effect({.kind = EffectKind::kSetRecord,
                          .name = kBackupMarkName,
                          .value = {value.data(), value.size()}});
  marked_offset_ = get_end_offset();
}

std::optional<BackupChunk> BackupCopier::peek_chunk() const {
  if (!copier_) {
    return std::nullopt;
  }
  const std::string_view bytes = buffer_.get_view().substr(0, options_.max_chunk_bytes);
  return BackupChunk{bytes, bytes.size() == buffer_.size() ? buffer_snapshot_time_ : std::nullopt};
}

void BackupCopier::consume_chunk(const BackupChunk& chunk, MonotonicTime now) {
  last_read_time_ = now;
  consumed_bytes_ += chunk.bytes.size();
  buffer_.consume_front(chunk.bytes.size());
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
  buffer_ = {};
  pause_end_time_ = MonotonicTime::min();
  is_pause_pending_ = false;
}

}  // namespace slotkv
