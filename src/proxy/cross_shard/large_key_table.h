#pragma once

#include <array>
#include <cstdint>

#include "util/byte_size.h"
#include "util/clock.h"

namespace slotkv {

// The sizes of the large keys that recent transactions have copied. Their shards should decide.
class LargeKeyTable {
 public:
  static constexpr size_t kMinKeyBytes = 16 * kKiB;

  void record_size(uint64_t key_hash, size_t byte_count, MonotonicTime now) {
    entries_[key_hash % entries_.size()] = {key_hash, byte_count, now + kEntryDuration};
  }
  // Returns zero for an unknown key.
  size_t get_size(uint64_t key_hash, MonotonicTime now) const {
    const Entry& entry = entries_[key_hash % entries_.size()];
    return entry.key_hash == key_hash && now < entry.end_time ? entry.byte_count : 0;
  }

 private:
  // Only another copy shows whether a key has shrunk.
  static constexpr Duration kEntryDuration = 10s;

  struct Entry {
    uint64_t key_hash = 0;
    size_t byte_count = 0;
    MonotonicTime end_time;
  };

  std::array<Entry, 256> entries_{};
};

}  // namespace slotkv
