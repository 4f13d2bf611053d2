#pragma once

#include <deque>

#include "transfer/transfer_messages.h"
#include "util/byte_buffer.h"

namespace slotkv {

// Numbers the chunks of one attempt and keeps them until the target has acknowledged them.
class ChunkWindow {
 public:
  uint64_t get_sent_count() const { return acknowledged_count_ + chunks_.size(); }
  uint64_t get_acknowledged_count() const { return acknowledged_count_; }
  size_t get_unacknowledged_bytes() const { return unacknowledged_bytes_; }
  bool is_empty() const { return chunks_.empty(); }

  // `seal` is present if the slots are frozen and `effects` completes their copy. Sets its digest.
  void append_chunk(ByteBuffer effects, std::optional<ChunkSeal> seal);
  // Drops the chunks before `chunk_count`, which must not exceed get_sent_count.
  void acknowledge_chunks(uint64_t chunk_count);
  // Returns views of the chunks from the unacknowledged `first_sequence` on.
  // Ends with the chunk that reaches `max_bytes`.
  std::vector<MigrationChunk> list_chunks(uint64_t first_sequence,
                                          size_t max_bytes = SIZE_MAX) const;

 private:
  struct StoredChunk {
    ByteBuffer effects;
    std::optional<ChunkSeal> seal;
  };

  std::deque<StoredChunk> chunks_;
  uint64_t acknowledged_count_ = 0;
  size_t unacknowledged_bytes_ = 0;
  uint64_t digest_ = 0;
};

}  // namespace slotkv
