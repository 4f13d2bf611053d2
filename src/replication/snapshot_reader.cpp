#include "replication/snapshot_reader.h"

#include <algorithm>

namespace slotkv {
namespace {

// A chunk grows by the source's backlog, so that the copy advances under any write rate that the
// destination can absorb, up to this multiple of the configured size.
constexpr size_t kMaxChunkGrowth = 16;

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
  ByteBuffer chunk;
  source_->read_chunk(
      std::min(chunk_bytes_ + source_->get_backlog_bytes(), chunk_bytes_ * kMaxChunkGrowth), chunk);
  if (!source_->is_broken() && source_->is_caught_up()) {
    source_.reset();
    metadata_ = log_.describe_state();
    phase_ = Phase::kAwaitingCommit;
  }
  update_phase();
  return chunk;
}

}  // namespace slotkv
