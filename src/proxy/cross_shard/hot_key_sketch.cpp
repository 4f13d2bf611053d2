#include "proxy/cross_shard/hot_key_sketch.h"

#include <algorithm>
#include <tuple>

namespace slotkv {
namespace {

constexpr uint32_t kHalfLifeTransactionCount = 4096;
constexpr uint32_t kMinHotCount = 4;
// A key is pinning once it pins the decider of one in kPinStartRatio of its transactions, and until
// that falls below one in kPinEndRatio. Each change of the decider causes conflicts.
constexpr uint32_t kPinStartRatio = 256;
constexpr uint32_t kPinEndRatio = 2048;

uint32_t get_tag(uint64_t key_hash) { return key_hash >> 32; }

}  // namespace

uint32_t HotKeySketch::increment_count(uint64_t key_hash) {
  Counter& counter = counters_[key_hash % counters_.size()];
  if (counter.tag != get_tag(key_hash)) {
    if (counter.count > 0) {
      --counter.count;
      return 0;
    }
    counter = {.tag = get_tag(key_hash)};
  }
  return ++counter.count;
}

HotKeySketch::Counter HotKeySketch::get_counter(uint64_t key_hash) const {
  const Counter& counter = counters_[key_hash % counters_.size()];
  return counter.tag == get_tag(key_hash) ? counter : Counter{};
}

bool HotKeySketch::is_hot(uint64_t key_hash) const {
  return get_counter(key_hash).count >= kMinHotCount;
}

void HotKeySketch::record_pinned_decider(uint64_t key_hash) {
  if (Counter& counter = counters_[key_hash % counters_.size()]; counter.tag == get_tag(key_hash)) {
    const uint32_t pin_count = ++counter.pin_count;
    counter.is_pinning |= pin_count >= kMinHotCount && pin_count * kPinStartRatio >= counter.count;
  }
}

std::optional<uint64_t> HotKeySketch::record_transaction(
    std::span<const uint64_t> key_hashes, const std::function<ShardId(uint64_t)>& find_owner) {
  if (++transaction_count_ % kHalfLifeTransactionCount == 0) {
    for (Counter& counter : counters_) {
      counter.is_pinning &= counter.pin_count * kPinEndRatio > counter.count;
      counter.count /= 2;
      counter.pin_count /= 2;
    }
  }
  uint32_t max_count = 0;
  for (const uint64_t key_hash : key_hashes) {
    max_count = std::max(max_count, increment_count(key_hash));
  }
  std::optional<std::tuple<bool, ShardId, uint64_t>> best_rank;
  for (const uint64_t key_hash : key_hashes) {
    if (const Counter counter = get_counter(key_hash);
        max_count >= kMinHotCount && counter.count >= max_count - max_count / 4) {
      const std::tuple rank(!counter.is_pinning, find_owner ? find_owner(key_hash) : ShardId{},
                            key_hash);
      best_rank = std::min(best_rank.value_or(rank), rank);
    }
  }
  return best_rank ? std::optional(std::get<uint64_t>(*best_rank)) : std::nullopt;
}

}  // namespace slotkv
