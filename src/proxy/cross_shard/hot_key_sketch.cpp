#include "proxy/cross_shard/hot_key_sketch.h"

#include <algorithm>

namespace slotkv {
namespace {

constexpr uint32_t kHalfLifeTransactionCount = 4096;
constexpr uint32_t kMinHotCount = 4;

uint32_t get_tag(uint64_t key_hash) { return key_hash >> 32; }

}  // namespace

uint32_t HotKeySketch::increment_count(uint64_t key_hash) {
  Counter& counter = counters_[key_hash % counters_.size()];
  if (counter.tag != get_tag(key_hash) && counter.count > 0) {
    --counter.count;
    return 0;
  }
  counter.tag = get_tag(key_hash);
  return ++counter.count;
}

uint32_t HotKeySketch::get_count(uint64_t key_hash) const {
  const Counter& counter = counters_[key_hash % counters_.size()];
  return counter.tag == get_tag(key_hash) ? counter.count : 0;
}

bool HotKeySketch::is_hot(uint64_t key_hash) const { return get_count(key_hash) >= kMinHotCount; }

std::optional<uint64_t> HotKeySketch::record_transaction(std::span<const uint64_t> key_hashes) {
  if (++transaction_count_ % kHalfLifeTransactionCount == 0) {
    std::ranges::for_each(counters_, [](Counter& counter) { counter.count /= 2; });
  }
  uint32_t max_count = 0;
  for (const uint64_t key_hash : key_hashes) {
    max_count = std::max(max_count, increment_count(key_hash));
  }
  std::optional<uint64_t> hottest_hash;
  for (const uint64_t key_hash : key_hashes) {
    if (max_count >= kMinHotCount && get_count(key_hash) >= max_count - max_count / 4) {
      hottest_hash = std::min(hottest_hash.value_or(key_hash), key_hash);
    }
  }
  return hottest_hash;
}

}  // namespace slotkv
