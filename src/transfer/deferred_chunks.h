#pragma once

#include <deque>
#include <string>

#include "transfer/transfer_messages.h"

namespace slotkv {

// The next chunks of one incoming migration, which wait for a commit. They are not acknowledged
// yet, so the source sends a dropped one again.
class DeferredChunks {
 public:
  bool is_empty() const { return chunks_.empty(); }
  size_t count_chunks() const { return chunks_.size(); }
  uint64_t get_memory_bytes() const { return effect_bytes_ + chunks_.size() * sizeof(Chunk); }
  // The result has no seal if a later chunk has revoked it.
  MigrationChunk get_first() const { return {chunks_.front().effects, chunks_.front().seal}; }

  void append_chunk(const MigrationChunk& chunk) {
    if (!chunks_.empty()) {
      chunks_.back().seal.reset();
    }
    chunks_.push_back({std::string(chunk.effects), chunk.seal});
    effect_bytes_ += chunk.effects.size();
  }
  void drop_first() {
    effect_bytes_ -= chunks_.front().effects.size();
    chunks_.pop_front();
  }
  void drop_last() {
    effect_bytes_ -= chunks_.back().effects.size();
    chunks_.pop_back();
  }

 private:
  struct Chunk {
    std::string effects;
    std::optional<ChunkSeal> seal;
  };

  std::deque<Chunk> chunks_;
  uint64_t effect_bytes_ = 0;
};

}  // namespace slotkv
