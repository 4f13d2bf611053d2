#include "replication/checkpointer.h"

#include <algorithm>

#include "util/log.h"

namespace slotkv {
namespace {

constexpr size_t kMaxInflightChunks = 4;
constexpr Duration kRetryInterval = 1s;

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

bool Checkpointer::should_start() const {
  const LogIndex active_index = output_.get_active_index();
  if (!context_.log.has_state() || context_.now < retry_time_ ||
      context_.log.get_commit().index <= active_index) {
    return false;
  }
  return requested_index_ > active_index ||
         output_.count_weighted_log_bytes() >
             std::max(context_.config.checkpoint_log_bytes, output_.get_active_bytes());
}

bool Checkpointer::can_read_chunk() const {
  return reader_ && reader_->get_phase() == SnapshotReader::Phase::kReading &&
         output_.count_pending_requests() < kMaxInflightChunks;
}

void Checkpointer::advance_copy() {
  reader_->update_phase();
  if (can_read_chunk()) {
    output_.append_chunk(reader_->read_chunk());
  }
  if (reader_->get_phase() == SnapshotReader::Phase::kComplete) {
    output_.finish_file(reader_->get_metadata());
  }
}

void Checkpointer::flush_output() {
  if (!reader_) {
    if (!should_start()) {
      return;
    }
    reader_.emplace(context_.log, context_.config.snapshot_chunk_bytes);
    output_.begin_file();
  }
  if (output_.get_phase() == CheckpointOutput::Phase::kWriting) {
    advance_copy();
  }
  if (output_.get_phase() == CheckpointOutput::Phase::kActive) {
    log_info("wrote a checkpoint: index={} bytes={}", output_.get_active_index().value,
             output_.get_active_bytes());
    close_checkpoint();
  } else if (output_.get_phase() == CheckpointOutput::Phase::kFailed ||
             reader_->get_phase() == SnapshotReader::Phase::kFailed) {
    retry_time_ = context_.now + kRetryInterval;
    close_checkpoint();
  }
}

MonotonicTime Checkpointer::get_next_wakeup() const {
  return can_read_chunk() ? context_.now : MonotonicTime::max();
}

}  // namespace slotkv
