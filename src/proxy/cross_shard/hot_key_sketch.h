#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

namespace slotkv {

// Estimates how often recent cross-shard transactions have written each key. The hottest key's
// shard should decide, because a decider takes no lock.
class HotKeySketch {
 public:
  // Counts one transaction with the distinct `key_hashes`, and returns the hottest one if it is
  // hot. Keys of similar rates rank by their hash, so that all proxies select the same one.
  std::optional<uint64_t> record_transaction(std::span<const uint64_t> key_hashes);
  bool is_hot(uint64_t key_hash) const;

 private:
  struct Counter {
    uint32_t tag = 0;
    uint32_t count = 0;
  };

  // Returns the new count of the key, which is zero while another key has its counter.
  uint32_t increment_count(uint64_t key_hash);
  uint32_t get_count(uint64_t key_hash) const;

  std::array<Counter, 4096> counters_{};
  uint32_t transaction_count_ = 0;
};

}  // namespace slotkv
