#include "commands/backup_stream.h"

namespace slotkv {
namespace {

constexpr size_t kCopiedBytesPerChunk = 256 * kKiB;
// The backlog is added to the copied keys, so that the copy advances under any load that fits.
constexpr size_t kMaxBacklogBytesPerChunk = 8 * kMiB;

}  // namespace

void BackupStream::prepare_chunk(Keyspace& keyspace, UnixTime shard_time) {
  if (chunk_ || is_broken()) {
    return;
  }
  if (!stream_) {
    stream_.emplace(keyspace, max_backlog_bytes_);
  }
  const size_t backlog_bytes = std::min(stream_->get_backlog_bytes(), kMaxBacklogBytesPerChunk);
  stream_->read_chunk(backlog_bytes + kCopiedBytesPerChunk, chunk_.emplace().effects);
  if (stream_->is_caught_up()) {
    chunk_->snapshot_time = shard_time;
  }
}

void BackupStream::consume_chunk(MonotonicTime now) {
  last_read_time_ = now;
  chunk_.reset();
}

void BackupStream::cancel_stream() {
  is_cancelled_ = true;
  stream_.reset();
  chunk_.reset();
}

}  // namespace slotkv
