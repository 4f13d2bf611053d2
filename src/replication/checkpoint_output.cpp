#include "replication/checkpoint_output.h"

#include <algorithm>

#include "util/byte_size.h"
#include "util/log.h"

namespace slotkv {

void CheckpointOutput::submit_request(RequestKind kind, DiskRequest request) {
  pending_.push_back(kind);
  disk_.submit_request(std::move(request));
}

void CheckpointOutput::begin_file() {
  SLOTKV_CHECK(phase_ == Phase::kClosed);
  phase_ = Phase::kWriting;
  appended_count_ = written_count_ = file_bytes_ = written_bytes_ = 0;
  unwritten_chunk_sizes_.clear();
  submit_request(RequestKind::kBegin, BeginCheckpoint{});
}

void CheckpointOutput::append_chunk(ByteBuffer chunk) {
  SLOTKV_CHECK(phase_ == Phase::kWriting);
  ++appended_count_;
  file_bytes_ += chunk.size();
  unwritten_chunk_sizes_.push_back(chunk.size());
  submit_request(RequestKind::kAppend, AppendCheckpoint{std::move(chunk)});
}

void CheckpointOutput::finish_file(CheckpointMetadata metadata) {
  SLOTKV_CHECK(phase_ == Phase::kWriting);
  phase_ = Phase::kSyncing;
  metadata_ = std::move(metadata);
  discards_log_ = !log_.get_entries().contains(metadata_.position);
  SLOTKV_CHECK(!discards_log_ || !log_.has_state());
  superseded_index_ = discards_log_ ? log_.get_last().index : metadata_.position.index;
  superseded_offset_ = log_.get_entries().get_end_offset(superseded_index_);
  submit_request(RequestKind::kFinish, FinishCheckpoint{metadata_});
}

void CheckpointOutput::close_file() {
  SLOTKV_CHECK(can_close());
  if (phase_ == Phase::kWriting || phase_ == Phase::kFailed) {
    std::ranges::fill(pending_, RequestKind::kIgnored);
    submit_request(RequestKind::kIgnored, AbortCheckpoint{});
  }
  phase_ = Phase::kClosed;
}

void CheckpointOutput::remove_unused_files(bool is_space_scarce) {
  submit_request(RequestKind::kIgnored,
                 MaintainFiles{.removes_unused_files = true, .is_space_scarce = is_space_scarce});
}

uint64_t CheckpointOutput::count_log_bytes() const {
  return log_.get_entries().get_end_offset(log_.get_commit().index) - active_offset_;
}

uint64_t CheckpointOutput::count_weighted_log_bytes() const {
  constexpr uint64_t kGrowthDivisor = 4;
  const uint64_t log_bytes = count_log_bytes();
  const uint64_t growth_bytes =
      std::min(log_bytes, subtract_saturating(log_.get_state_bytes(), active_state_bytes_));
  return log_bytes - growth_bytes + growth_bytes / kGrowthDivisor;
}

void CheckpointOutput::handle_completion(const DiskCompletion& completion) {
  if (completion.lane == DiskLane::kBulk) {
    handle_bulk_completion(completion.status);
  } else if (phase_ == Phase::kActivating && !log_.get_writer().has_pending_activation()) {
    phase_ = Phase::kActive;
    active_index_ = metadata_.position.index;
    active_bytes_ = file_bytes_;
    active_state_bytes_ = log_.get_state_bytes();
    active_offset_ = superseded_offset_;
  }
  if (completion.needs_maintenance) {
    submit_request(RequestKind::kIgnored, MaintainFiles{});
  }
}

void CheckpointOutput::handle_bulk_completion(const Status& status) {
  SLOTKV_CHECK(!pending_.empty());
  const RequestKind kind = pending_.front();
  pending_.pop_front();
  if (kind == RequestKind::kIgnored || phase_ == Phase::kFailed) {
    return;
  }
  if (!status) {
    log_error("checkpoint write failed: {}", status.get_error().message);
    phase_ = Phase::kFailed;
  } else if (kind == RequestKind::kAppend) {
    ++written_count_;
    written_bytes_ += unwritten_chunk_sizes_.front();
    total_written_bytes_ += unwritten_chunk_sizes_.front();
    unwritten_chunk_sizes_.pop_front();
  } else if (kind == RequestKind::kFinish) {
    phase_ = Phase::kActivating;
    log_.get_writer().request_activation({discards_log_}, superseded_index_);
  }
}

}  // namespace slotkv
