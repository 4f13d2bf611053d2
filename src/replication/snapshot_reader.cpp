#include "replication/snapshot_reader.h"

#include <algorithm>

namespace slotkv {
namespace {

// A chunk grows with the write rate, so that the copy advances under any write rate that the
// destination can absorb, up to this multiple of the configured size.
constexpr size_t kMaxChunkGrowth = 16;

}  // namespace

void SnapshotReader::mark_failed(Error error) {
  phase_ = Phase::kFailed;
  error_ = std::move(error);
}

void SnapshotReader::update_phase() {
  if (phase_ == Phase::kReading && !source_->get_status()) {
    mark_failed(source_->get_status().get_error());
  } else if (phase_ == Phase::kAwaitingCommit) {
    if (!log_.get_entries().contains(metadata_.position)) {
      mark_failed(
          make_error("its last entry was discarded: index={}", metadata_.position.index.value));
    } else if (log_.get_commit().index >= metadata_.position.index) {
      phase_ = Phase::kComplete;
    }
  }
}

ByteBuffer SnapshotReader::read_chunk_of_size(size_t byte_count) {
  SLOTKV_CHECK(phase_ == Phase::kReading);
  const size_t target_bytes =
      std::min(byte_count + source_->get_catch_up_bytes(), chunk_bytes_ * kMaxChunkGrowth);
  ByteBuffer chunk;
  chunk.prepare_append(target_bytes + target_bytes / 4);  // The last keys exceed the target.
  source_->read_chunk(target_bytes, chunk);
  if (source_->get_status() && source_->is_caught_up()) {
    source_.reset();
    metadata_ = log_.describe_state();
    phase_ = Phase::kAwaitingCommit;
  }
  update_phase();
  return chunk;
}

}  // namespace slotkv
