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

  const SlotKey& get_slot_key() const { return watched_key_->key; }

  // Returns whether, since construction, the key was written, deleted, flushed, imported or has
  // expired, its slot has left the shard, or sealed batches were rolled back.
  bool has_changed(KeyReader& reader) const { return observe_key(reader) != observation_; }

 private:
  struct Observation {
    uint64_t generation = 0;
    uint64_t version = 0;
    bool is_live = false;

    friend bool operator==(const Observation&, const Observation&) = default;
  };

  Observation observe_key(KeyReader& reader) const;

  WatchRegistry* registry_;  // Null after a move.
  const WatchRegistry::WatchedKey* watched_key_;
  Observation observation_;
};

}  // namespace slotkv
