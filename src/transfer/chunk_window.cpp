#include "transfer/chunk_window.h"

#include <algorithm>

namespace slotkv {

void ChunkWindow::append_chunk(ByteBuffer effects, std::optional<ChunkSeal> seal) {
  digest_ = extend_chunk_digest(digest_, effects.get_view());
  unacknowledged_bytes_ += effects.size();
  if (seal) {
    seal->digest = digest_;
  }
  chunks_.push_back({std::move(effects), std::move(seal)});
}

void ChunkWindow::acknowledge_chunks(uint64_t chunk_count) {
  SLOTKV_CHECK(chunk_count <= get_sent_count());
  for (; acknowledged_count_ < chunk_count; ++acknowledged_count_) {
    unacknowledged_bytes_ -= chunks_.front().effects.size();
    chunks_.pop_front();
  }
}

std::vector<MigrationChunk> ChunkWindow::list_chunks(uint64_t first_sequence,
                                                     size_t max_bytes) const {
  std::vector<MigrationChunk> chunks;
  for (size_t index = first_sequence - acknowledged_count_; index < chunks_.size() && max_bytes > 0;
       ++index) {
    max_bytes -= std::min(max_bytes, chunks_[index].effects.size());
    chunks.push_back({chunks_[index].effects.get_view(), chunks_[index].seal});
  }
  return chunks;
}

}  // namespace slotkv
