#include "replication/checkpointer.h"

#include <algorithm>

#include "util/log.h"

namespace slotkv {
namespace {

constexpr size_t kMaxInflightChunks = 4;
// Bounds the log that grows during a checkpoint: below this ratio, the copy runs without pauses.
constexpr uint64_t kMinCopiedBytesPerLogByte = 4;
// A chunk can also have waited for other requests of its lane.
constexpr Duration kMaxPause = 20ms;

}  // namespace

bool Checkpointer::try_cancel() {
  if (reader_ && output_.can_close()) {
    close_checkpoint();
  }
  return !reader_;
}

void Checkpointer::close_checkpoint() {
  output_.close_file();
  reader_.reset();
}

bool Checkpointer::poll_start() {
  const LogIndex active_index = output_.get_active_index();
  // A shard's first entry precedes its first membership, without which no checkpoint is valid.
  if (!log_.has_state() || log_.get_committed_membership().members.empty() ||
      clock_.get_time() < backoff_.get_retry_time() || log_.get_commit().index <= active_index) {
    return false;
  }
  const std::vector<Member>& members = log_.get_committed_membership().members;
  const auto member = std::ranges::find(members, log_.get_node_id(), &Member::id);
  if (requested_index_ > active_index) {
    return true;
  }
  const CheckpointSchedule::Inputs inputs{
      .shard_time = shard_clock_.get_time(),
      .member_index = static_cast<size_t>(member - members.begin()),
      .member_count = std::max<size_t>(members.size(), 1),
      .state_bytes = log_.get_state_bytes(),
      .log_bytes = output_.count_weighted_log_bytes(),
      .max_log_bytes = std::max(config_.checkpoint_log_bytes, output_.get_active_bytes())};
  // The nodes of a server take turns, unless that makes a log half as long again.
  return schedule_.poll_start(inputs) &&
         (!output_.is_other_checkpoint_open() || inputs.log_bytes > inputs.max_log_bytes * 3 / 2);
}

uint64_t Checkpointer::get_log_offset() const {
  return log_.get_entries().get_end_offset(log_.get_commit().index);
}

MonotonicTime Checkpointer::get_next_chunk_time() const {
  if (is_suspended_ || !reader_ || reader_->get_phase() != SnapshotReader::Phase::kReading ||
      output_.count_pending_requests() >= kMaxInflightChunks) {
    return MonotonicTime::max();
  }
  if (output_.get_appended_bytes() <
      kMinCopiedBytesPerLogByte * (get_log_offset() - start_log_offset_)) {
    return clock_.get_time();
  }
  return chunk_start_time_ ? MonotonicTime::max() : pause_end_time_;
}

void Checkpointer::advance_copy() {
  reader_->update_phase();
  if (chunk_start_time_ && output_.count_pending_requests() == 0) {
    pause_end_time_ =
        clock_.get_time() + std::min(clock_.get_time() - *chunk_start_time_, kMaxPause);
    chunk_start_time_.reset();
  }
  if (clock_.get_time() >= get_next_chunk_time()) {
    chunk_start_time_ = clock_.get_time();
    output_.append_chunk(reader_->read_chunk());
  }
  if (reader_->get_phase() == SnapshotReader::Phase::kComplete) {
    output_.finish_file(reader_->get_metadata());
  }
}

void Checkpointer::remove_unused_files_if_idle() {
  constexpr uint64_t kIdleLogDivisor = 16;
  if (clock_.get_time() - idle_check_time_ < config_.unused_file_timeout) {
    return;
  }
  idle_check_time_ = clock_.get_time();
  const uint64_t old_offset = std::exchange(idle_check_log_offset_, get_log_offset());
  if (output_.get_active_index() != LogIndex{} && output_.count_pending_requests() == 0 &&
      get_log_offset() - old_offset < config_.checkpoint_log_bytes / kIdleLogDivisor) {
    output_.remove_unused_files();
  }
}

void Checkpointer::flush_output() {
  if (!reader_) {
    if (!poll_start()) {
      return remove_unused_files_if_idle();
    }
    reader_.emplace(log_, config_.snapshot_chunk_bytes);
    output_.begin_file();
    start_log_offset_ = get_log_offset();
  }
  if (output_.get_phase() == CheckpointOutput::Phase::kWriting) {
    advance_copy();
  }
  if (output_.get_phase() == CheckpointOutput::Phase::kActive) {
    log_info("wrote a checkpoint: index={} bytes={}", output_.get_active_index().value,
             output_.get_active_bytes());
    backoff_.clear_failures();
    close_checkpoint();
  } else if (output_.get_phase() == CheckpointOutput::Phase::kFailed ||
             reader_->get_phase() == SnapshotReader::Phase::kFailed) {
    log_warning("the checkpoint failed after {} bytes: {}", output_.get_appended_bytes(),
                reader_->get_phase() == SnapshotReader::Phase::kFailed
                    ? reader_->get_error().message
                    : "its file cannot be written");
    backoff_.record_failure(clock_.get_time());
    close_checkpoint();
  }
}

}  // namespace slotkv
