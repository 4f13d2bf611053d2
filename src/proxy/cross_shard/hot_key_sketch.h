#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "util/identifiers.h"

namespace slotkv {

// Estimates how often recent cross-shard transactions have written each key. The hottest key's
// shard should decide, because a decider takes no lock.
class HotKeySketch {
 public:
  static constexpr size_t kCounterCount = 4096;

  // Counts one transaction with the distinct `key_hashes`, and returns the hottest one if it is
  // hot. Among keys of similar rates, one that often pins the decider ranks first. Otherwise they
  // rank by their shards. So the transactions on the same shards get the same decider, on all
  // proxies and for any of those keys, and can share their locks.
  std::optional<uint64_t> record_transaction(
      std::span<const uint64_t> key_hashes,
      const std::function<ShardId(uint64_t)>& find_owner = {});
  // Counts a transaction whose decider has to be the owner of that key.
  void record_pinned_decider(uint64_t key_hash);
  bool is_hot(uint64_t key_hash) const;

 private:
  struct Counter {
    uint32_t tag = 0;
    uint16_t count = 0;
    uint16_t pin_count : 15 = 0;
    bool is_pinning : 1 = false;
  };

  // Returns the new count of the key, which is zero while another key has its counter.
  uint32_t increment_count(uint64_t key_hash);
  // Returns an empty Counter while another key has it.
  Counter get_counter(uint64_t key_hash) const;

  std::array<Counter, kCounterCount> counters_{};
  uint32_t transaction_count_ = 0;
};

}  // namespace slotkv
