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

  // Makes `reader` depend on all that a watch of `key` observes, and returns
  // Observation::live_count.
  static size_t count_live_parts(KeyReader& reader, const SlotKey& key);

  const SlotKey& get_slot_key() const { return watched_key_->key; }

  // Returns whether, since construction, the key was written, deleted, flushed, imported or has
  // expired wholly or in a field, its slot has left the shard, or sealed batches were rolled back.
  bool has_changed(KeyReader& reader) const { return observe_key(reader) != observation_; }

 private:
  struct Observation {
    uint64_t generation = 0;
    uint64_t version = 0;
    size_t live_count = 0;  // Of the fields of a hash, otherwise of the key.

    friend bool operator==(const Observation&, const Observation&) = default;
  };

  Observation observe_key(KeyReader& reader) const;

  WatchRegistry* registry_;  // Null after a move.
  const WatchRegistry::WatchedKey* watched_key_;
  Observation observation_;
};

}  // namespace slotkv
