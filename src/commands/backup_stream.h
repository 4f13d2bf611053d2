#pragma once

#include <optional>

#include "storage/effects/slot_stream.h"

namespace slotkv {

struct BackupChunk {
  ByteBuffer effects;
  // Present in the last chunk: the shard time of the state that all chunks together recreate.
  std::optional<UnixTime> snapshot_time;
};

// A SlotStream of the whole state that a client reads. Commands run inside a batch, where a
// SlotStream cannot be read, so the node prepares one chunk ahead between batches.
class BackupStream {
 public:
  BackupStream(size_t max_backlog_bytes, MonotonicTime now)
      : max_backlog_bytes_(max_backlog_bytes), last_read_time_(now) {}

  // The open batch of `keyspace` must be empty.
  void prepare_chunk(Keyspace& keyspace, UnixTime shard_time);
  // Returns the prepared chunk, if there is one. It may hold uncommitted effects.
  const std::optional<BackupChunk>& get_chunk() const { return chunk_; }
  void consume_chunk(MonotonicTime now);

  MonotonicTime get_last_read_time() const { return last_read_time_; }
  bool is_broken() const { return is_cancelled_ || (stream_ && stream_->is_broken()); }
  // Frees the buffers and breaks the stream.
  void cancel_stream();

 private:
  size_t max_backlog_bytes_;
  MonotonicTime last_read_time_;
  std::optional<SlotStream> stream_;
  std::optional<BackupChunk> chunk_;
  bool is_cancelled_ = false;
};

}  // namespace slotkv
