#include "replication/snapshot_reader.h"

#include <algorithm>

namespace slotkv {
namespace {

// A chunk grows by the source's backlog, so that the copy advances under any write rate that the
// destination can absorb, up to this multiple of the configured size.
constexpr size_t kMaxChunkGrowth = 16;
// Changes to copied keys are written again. Copying faster than they arrive bounds their share.
constexpr size_t kCopiedBytesPerBacklogByte = 3;

}  // namespace

void SnapshotReader::update_phase() {
  if (phase_ == Phase::kReading && source_->is_broken()) {
    phase_ = Phase::kFailed;
  } else if (phase_ == Phase::kAwaitingCommit) {
    if (!log_.get_entries().contains(metadata_.position)) {
      phase_ = Phase::kFailed;
    } else if (log_.get_commit().index >= metadata_.position.index) {
      phase_ = Phase::kComplete;
    }
  }
}

ByteBuffer SnapshotReader::read_chunk() {
  SLOTKV_CHECK(phase_ == Phase::kReading);
  const size_t backlog_bytes = source_->get_backlog_bytes();
  const size_t copied_bytes = std::max(chunk_bytes_, kCopiedBytesPerBacklogByte * backlog_bytes);
  const size_t target_bytes =
      std::min(backlog_bytes + copied_bytes, chunk_bytes_ * kMaxChunkGrowth);
  ByteBuffer chunk;
  chunk.prepare_append(target_bytes + target_bytes / 4);  // The last keys exceed the target.
  source_->read_chunk(target_bytes, chunk);
  if (!source_->is_broken() && source_->is_caught_up()) {
    source_.reset();
    metadata_ = log_.describe_state();
    phase_ = Phase::kAwaitingCommit;
  }
  update_phase();
  return chunk;
}

}  // namespace slotkv
