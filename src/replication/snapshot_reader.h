#pragma once

#include <memory>

#include "replication/local_log.h"

namespace slotkv {

// Reads a snapshot of the local state. Its position is that of the state when the last chunk is
// read, which may be speculative, so it is complete only once that position commits.
class SnapshotReader {
 public:
  enum class Phase : uint8_t { kReading, kAwaitingCommit, kComplete, kFailed };

  SnapshotReader(LocalLog& log, size_t chunk_bytes)
      : log_(log), chunk_bytes_(chunk_bytes), source_(log.open_snapshot()) {}

  Phase get_phase() const { return phase_; }
  // The cause of kFailed.
  const Error& get_error() const { return error_; }
  void mark_failed(Error error);
  // Must run in each iteration before the log is trimmed.
  void update_phase();
  // Requires kReading. `size_factor` multiplies `chunk_bytes`, but not the limit of its growth.
  ByteBuffer read_chunk(size_t size_factor = 1) {
    return read_chunk_of_size(chunk_bytes_ * size_factor);
  }
  // The chunk also has the bytes that the copy needs to outrun the writes.
  ByteBuffer read_chunk_of_size(size_t byte_count);
  // Valid once the last chunk is read.
  const CheckpointMetadata& get_metadata() const { return metadata_; }

 private:
  const LocalLog& log_;
  size_t chunk_bytes_;
  std::unique_ptr<SnapshotSource> source_;
  Phase phase_ = Phase::kReading;
  CheckpointMetadata metadata_;
  Error error_;
};

}  // namespace slotkv
