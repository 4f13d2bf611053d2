#pragma once

#include <algorithm>
#include <vector>

#include "storage/slot_key.h"
#include "storage/transaction_records.h"

namespace slotkv {

// Collects the keys that a part uses, of which it keeps copies.
class LockSet {
 public:
  void clear() {
    constexpr size_t kMaxRetainedBytes = 16384;
    if (names_.capacity() + uses_.capacity() > kMaxRetainedBytes) {
      *this = {};
    }
    names_.clear();
    uses_.clear();
  }
  void add_key(const SlotKey& key, LockMode mode) {
    uses_.push_back({key.get_hash(), names_.size(), key.get_name().size(), mode});
    names_ += key.get_name();
  }
  size_t get_memory_bytes() const { return names_.size() + uses_.size() * sizeof(Use); }

  // Returns each key once, with its strongest mode. The result is valid until the set changes.
  std::vector<KeyLock> list_locks() {
    std::ranges::sort(uses_, [](const Use& left, const Use& right) {
      return std::tie(left.hash, right.mode) < std::tie(right.hash, left.mode);
    });
    std::vector<KeyLock> locks;
    locks.reserve(uses_.size());
    for (const Use& use : uses_) {
      const std::string_view name = std::string_view(names_).substr(use.offset, use.size);
      if (locks.empty() || locks.back().name != name) {
        locks.push_back({name, use.mode});
      }
    }
    return locks;
  }

 private:
  struct Use {
    uint64_t hash;
    size_t offset;
    size_t size;
    LockMode mode;
  };

  std::string names_;
  std::vector<Use> uses_;
};

}  // namespace slotkv
