#include "replication/checkpointer.h"

#include <algorithm>

#include "util/byte_size.h"
#include "util/log.h"

namespace slotkv {
namespace {

constexpr size_t kMaxInflightChunks = 4;
constexpr Duration kMinLowSpaceInterval = 5s;
constexpr uint64_t kLowSpaceBytesPerMillisecond = 8 * kKiB;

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
  budget_.publish_closed_file();
}

bool Checkpointer::poll_start() {
  const LogIndex active_index = output_.get_active_index();
  // A shard's first entry precedes its first membership, without which no checkpoint is valid.
  if (!log_.has_state() || log_.get_committed_membership().members.empty() ||
      clock_.get_time() < backoff_.get_retry_time() || log_.get_commit().index <= active_index) {
    return output_.poll_turn(/*is_due=*/false);
  }
  if (requested_index_ > active_index) {
    return budget_.try_reserve_checkpoint(/*is_forced=*/true);
  }
  if (!budget_.has_room_for_checkpoint()) {
    return output_.poll_turn(/*is_due=*/false);
  }
  return (output_.is_checkpoint_required() || poll_schedule()) &&
         budget_.try_reserve_checkpoint(/*is_forced=*/false);
}

bool Checkpointer::poll_schedule() {
  const std::vector<Member>& members = log_.get_committed_membership().members;
  const auto member = std::ranges::find(members, log_.get_node_id(), &Member::id);
  const CheckpointSchedule::Inputs inputs{
      .shard_time = shard_clock_.get_time(),
      .member_index = static_cast<size_t>(member - members.begin()),
      .member_count = std::max<size_t>(members.size(), 1),
      .state_bytes = log_.get_state_bytes(),
      .log_bytes = output_.count_weighted_log_bytes(),
      .max_log_bytes = get_max_log_bytes()};
  const bool is_scheduled = schedule_.poll_start(inputs);
  const bool is_low_space_start_due = is_due_for_low_space();
  const bool is_early_start_due =
      budget_.is_checkpoint_due() ||
      (is_space_scarce() &&
       free_space_.permits_checkpoint(output_.count_log_bytes(), inputs.state_bytes));
  if (!output_.poll_turn(is_scheduled || is_early_start_due || is_low_space_start_due)) {
    // The nodes of a server take turns, unless that makes a log half as long again.
    return is_scheduled && inputs.log_bytes > inputs.max_log_bytes * 3 / 2;
  }
  if (is_low_space_start_due && !is_early_start_due) {
    next_low_space_start_time_ = clock_.get_time() + kMinLowSpaceInterval +
                                 Milliseconds(inputs.state_bytes / kLowSpaceBytesPerMillisecond);
  }
  return true;
}

// With low space, writes may be refused, so that no log grows. Even a short one must then be
// released, because it pins the later segments of its server. That is limited to a low mean rate.
bool Checkpointer::is_due_for_low_space() const {
  return budget_.is_low() && clock_.get_time() >= next_low_space_start_time_;
}

bool Checkpointer::is_space_scarce() const {
  return budget_.is_low() || budget_.is_scarce() ||
         free_space_.is_space_scarce(output_.count_log_bytes());
}

uint64_t Checkpointer::get_log_offset() const {
  return log_.get_entries().get_end_offset(log_.get_commit().index);
}

uint64_t Checkpointer::get_max_log_bytes() const {
  return std::max(config_.checkpoint_log_bytes, output_.get_active_bytes());
}

CheckpointPacer::Progress Checkpointer::get_progress() const {
  return {output_.get_appended_bytes(), get_log_offset(), output_.count_other_log_bytes()};
}

MonotonicTime Checkpointer::get_next_chunk_time() const {
  if (is_suspended_ || !reader_ || reader_->get_phase() != SnapshotReader::Phase::kReading ||
      output_.count_pending_requests() >= kMaxInflightChunks) {
    return MonotonicTime::max();
  }
  return std::max(pacer_->get_next_chunk_time(get_progress()), clock_.get_time());
}

void Checkpointer::advance_copy() {
  reader_->update_phase();
  if (requested_index_ > output_.get_active_index() || is_space_scarce()) {
    pacer_->stop_yielding();
  }
  if (output_.count_pending_requests() == 0) {
    pacer_->finish_chunks(clock_.get_time());
  }
  if (clock_.get_time() >= get_next_chunk_time()) {
    ByteBuffer chunk =
        reader_->read_chunk_of_size(pacer_->begin_chunk(get_progress(), clock_.get_time()));
    if (!budget_.has_room_for_chunk(chunk.size())) {
      return reader_->mark_failed(make_error("the disk has no room for the concurrent writes"));
    }
    output_.append_chunk(std::move(chunk));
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
    output_.remove_unused_files(/*is_space_scarce=*/false);
  }
}

// Files that wait for reuse must not take the space that a checkpoint needs.
void Checkpointer::remove_unused_files_if_scarce() {
  if ((is_space_scarce() || budget_.is_tight()) && clock_.get_time() >= next_removal_time_ &&
      output_.count_pending_requests() == 0) {
    next_removal_time_ = clock_.get_time() + 1s;
    output_.remove_unused_files(/*is_space_scarce=*/true);
  }
}

void Checkpointer::flush_output() {
  if (!reader_) {
    if (!poll_start()) {
      remove_unused_files_if_scarce();
      return remove_unused_files_if_idle();
    }
    reader_.emplace(log_, config_.snapshot_chunk_bytes);
    output_.begin_file();
    pacer_.emplace(CheckpointPacer::Options{.chunk_bytes = config_.snapshot_chunk_bytes,
                                            .state_bytes = log_.get_state_bytes(),
                                            .max_log_bytes = get_max_log_bytes()},
                   get_progress(), clock_.get_time());
  }
  if (output_.get_phase() == CheckpointOutput::Phase::kWriting) {
    advance_copy();
  }
  if (output_.get_phase() == CheckpointOutput::Phase::kActive) {
    log_info("wrote a checkpoint: index={} bytes={}", output_.get_active_index().value,
             output_.get_active_bytes());
    backoff_.clear_failures();
    close_checkpoint();
    if (is_space_scarce() || budget_.is_tight()) {
      output_.remove_unused_files(/*is_space_scarce=*/true);
    }
    free_space_.record_checkpoint();
  } else if (output_.get_phase() == CheckpointOutput::Phase::kFailed ||
             reader_->get_phase() == SnapshotReader::Phase::kFailed) {
    log_warning("the checkpoint failed after {} bytes: {}", output_.get_appended_bytes(),
                reader_->get_phase() == SnapshotReader::Phase::kFailed
                    ? reader_->get_error().message
                    : "its file cannot be written");
    backoff_.record_failure(clock_.get_time());
    if (is_space_scarce()) {
      // Checkpoints in several containers that fit only one at a time fail together. Each node has
      // its own share of the delay, so that they do not retry together.
      constexpr int64_t kShareCount = 16;
      const auto share = static_cast<int64_t>(log_.get_node_id().value % kShareCount);
      backoff_.set_delay(clock_.get_time(),
                         backoff_.get_delay() * (kShareCount + share) / kShareCount);
      next_low_space_start_time_ = clock_.get_time();
    }
    close_checkpoint();
  }
}

}  // namespace slotkv
