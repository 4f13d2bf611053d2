#pragma once

#include <deque>

#include "replication/local_log.h"

namespace slotkv {

// Drives DiskLane::kBulk: writes, syncs and activates one checkpoint file at a time, whether its
// chunks come from the local state or from a peer.
class CheckpointOutput {
 public:
  enum class Phase : uint8_t { kClosed, kWriting, kSyncing, kActivating, kActive, kFailed };

  CheckpointOutput(LocalLog& log, DiskQueue& disk) : log_(log), disk_(disk) {}

  Phase get_phase() const { return phase_; }
  uint64_t get_appended_count() const { return appended_count_; }
  uint64_t get_appended_bytes() const { return file_bytes_; }
  uint64_t get_written_count() const { return written_count_; }
  uint64_t get_written_bytes() const { return written_bytes_; }
  uint64_t get_total_written_bytes() const { return total_written_bytes_; }  // Of all files.
  // Bulk requests in flight, including those of closed files.
  size_t count_pending_requests() const { return pending_.size(); }
  // Valid after finish_file.
  const CheckpointMetadata& get_metadata() const { return metadata_; }

  bool poll_turn(bool is_due) { return disk_.poll_checkpoint_turn(is_due); }
  bool is_checkpoint_required() const { return disk_.is_checkpoint_required(); }
  uint64_t count_other_log_bytes() const { return disk_.count_other_log_bytes(); }
  void begin_file();
  void append_chunk(ByteBuffer chunk);
  // Leads to kActive or kFailed. `metadata.position` must be committed. If the log does not contain
  // it, the log on disk is discarded.
  void finish_file(CheckpointMetadata metadata);
  bool can_close() const { return phase_ != Phase::kSyncing && phase_ != Phase::kActivating; }
  // Deletes the file unless it is active.
  void close_file();
  void remove_unused_files(bool is_space_scarce);

  // These describe the active checkpoint.
  LogIndex get_active_index() const { return active_index_; }
  uint64_t get_active_bytes() const { return active_bytes_; }
  uint64_t get_active_state_bytes() const { return active_state_bytes_; }
  // The size of the committed entries after it.
  uint64_t count_log_bytes() const;
  // The same, but as many bytes as the state has grown since count
  // only in part, because a new checkpoint would have to write them again.
  uint64_t count_weighted_log_bytes() const;
  void record_loaded_chunk(size_t byte_count) { active_bytes_ += byte_count; }
  void record_loaded_index(LogIndex index) {
    active_index_ = index;
    active_state_bytes_ = log_.get_state_bytes();
  }

  // Takes the completions of both lanes, after the DurableLogWriter.
  void handle_completion(const DiskCompletion& completion);

 private:
  enum class RequestKind : uint8_t { kBegin, kAppend, kFinish, kIgnored };

  void submit_request(RequestKind kind, DiskRequest request);
  void handle_bulk_completion(const Status& status);

  LocalLog& log_;
  DiskQueue& disk_;
  std::deque<RequestKind> pending_;
  Phase phase_ = Phase::kClosed;
  uint64_t appended_count_ = 0;
  uint64_t written_count_ = 0;
  uint64_t file_bytes_ = 0;
  std::deque<uint64_t> unwritten_chunk_sizes_;
  uint64_t written_bytes_ = 0;
  uint64_t total_written_bytes_ = 0;
  CheckpointMetadata metadata_;
  bool discards_log_ = false;
  LogIndex superseded_index_;  // The last entry of the present log that the file supersedes.
  uint64_t superseded_offset_ = 0;

  LogIndex active_index_;
  uint64_t active_bytes_ = 0;
  uint64_t active_state_bytes_ = 0;
  uint64_t active_offset_ = 0;  // See MemoryLog::get_end_offset.
};

}  // namespace slotkv
