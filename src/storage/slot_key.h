#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

#include "util/slot.h"

namespace slotkv {

// A key together with its slot and table hash. Only KeyHasher constructs one, so a key cannot be
// looked up in another key's slot. Does not own the key's bytes.
class SlotKey {
 public:
  std::string_view get_name() const { return {data_, size_}; }
  Slot get_slot() const { return slot_; }
  uint64_t get_hash() const { return hash_; }
  const SlotKey& get_slot_key() const { return *this; }

 private:
  friend class KeyHasher;

  SlotKey(std::string_view name, Slot slot, uint64_t hash)
      : data_(name.data()), hash_(hash), size_(static_cast<uint32_t>(name.size())), slot_(slot) {}

  const char* data_;
  uint64_t hash_;
  uint32_t size_;
  Slot slot_;
};

// For hash sets of objects that have get_slot_key. A SlotKey finds one without hashing again.
struct SlotKeyHash {
  using is_transparent = void;

  size_t operator()(const auto& object) const { return object.get_slot_key().get_hash(); }
};
struct SlotKeyEqual {
  using is_transparent = void;

  bool operator()(const auto& left, const auto& right) const {
    return left.get_slot_key().get_name() == right.get_slot_key().get_name();
  }
};

// Hashes keys with a secret seed. Scan cursors depend on it, but no log, checkpoint or message.
class KeyHasher {
 public:
  explicit KeyHasher(uint64_t seed) : seed_(seed) {}

  uint64_t hash_bytes(std::string_view bytes) const {
    return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed_);
  }
  SlotKey make_key(std::string_view name) const {
    return {name, compute_slot(name), hash_bytes(name)};
  }

 private:
  uint64_t seed_;
};

}  // namespace slotkv
