#pragma once

#include "storage/key_reader.h"

namespace slotkv {

// Detects changes to one served key, for WATCH. Must not outlive the Keyspace.
class KeyWatch {
 public:
  KeyWatch(KeyReader& reader, const SlotKey& key);
  KeyWatch(KeyWatch&& other) noexcept;
  KeyWatch& operator=(KeyWatch&& other) noexcept;
  ~KeyWatch();

  std::string_view get_key() const;

  // Returns whether, since construction, the key was written, deleted, flushed, imported or has
  // expired, its slot has left the shard, or sealed batches were rolled back.
  bool has_changed(KeyReader& reader) const;
};

}  // namespace slotkv
