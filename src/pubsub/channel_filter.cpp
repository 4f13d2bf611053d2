#include "pubsub/channel_filter.h"

#include <algorithm>

namespace slotkv {
namespace {

// All nodes must agree on it, so the seeds are constant.
size_t compute_bit_index(SubscriptionKind kind, std::string_view bytes) {
  return KeyHasher(static_cast<uint64_t>(kind)).hash_bytes(bytes) % ChannelFilter::kBitCount;
}

std::string_view get_hashed_bytes(SubscriptionKind kind, std::string_view name) {
  return kind == SubscriptionKind::kPattern ? get_pattern_prefix(name) : name;
}

bool test_bit(const std::string& bits, size_t index) {
  return (static_cast<uint8_t>(bits[index / 8]) >> index % 8 & 1) != 0;
}

// Returns whether the bit has changed.
bool assign_bit(std::string& bits, size_t index, bool value) {
  bits.resize(ChannelFilter::kBitCount / 8);
  if (test_bit(bits, index) == value) {
    return false;
  }
  bits[index / 8] = static_cast<char>(bits[index / 8] ^ (1 << index % 8));
  return true;
}

}  // namespace

std::string_view get_pattern_prefix(std::string_view pattern) {
  return pattern.substr(0, std::min(pattern.find_first_of("*?[\\"), kMaxPatternPrefixBytes));
}

bool ChannelFilter::may_match(const PublishedMessage& message) const {
  if (message.is_sharded || bits.empty()) {
    return message.is_sharded && has_shard_channels;
  }
  bool has_match = test_bit(bits, compute_bit_index(SubscriptionKind::kChannel, message.channel));
  visit_prefixes(message.channel, prefix_sizes, [&](std::string_view prefix) {
    has_match = has_match || test_bit(bits, compute_bit_index(SubscriptionKind::kPattern, prefix));
  });
  return has_match;
}

void CountingFilter::update_counts(SubscriptionKind kind, std::string_view name, int delta) {
  if (kind == SubscriptionKind::kShardChannel) {
    shard_channel_count_ += delta;
    exact_filter_.has_shard_channels = shard_channel_count_ > 0;
    return;
  }
  const std::string_view bytes = get_hashed_bytes(kind, name);
  const size_t index = compute_bit_index(kind, bytes);
  bit_counts_.resize(ChannelFilter::kBitCount);
  bit_counts_[index] += delta;
  assign_bit(exact_filter_.bits, index, bit_counts_[index] > 0);
  hashed_name_count_ += delta;
  if (hashed_name_count_ == 0) {
    exact_filter_.bits.clear();
  }
  if (kind == SubscriptionKind::kPattern) {
    int& count = prefix_size_counts_[bytes.size()];
    const bool was_used = std::exchange(count, count + delta) > 0;
    exact_filter_.prefix_sizes ^= uint64_t{was_used != (count > 0)} << bytes.size();
  }
}

void CountingFilter::add_name(SubscriptionKind kind, std::string_view name) {
  update_counts(kind, name, 1);
  bool has_changed = (exact_filter_.prefix_sizes & ~filter_.prefix_sizes) != 0;
  filter_.prefix_sizes |= exact_filter_.prefix_sizes;
  if (kind == SubscriptionKind::kShardChannel) {
    has_changed |= !std::exchange(filter_.has_shard_channels, true);
  } else {
    has_changed |=
        assign_bit(filter_.bits, compute_bit_index(kind, get_hashed_bytes(kind, name)), true);
  }
  version_ += has_changed ? 1 : 0;
}

void CountingFilter::remove_name(SubscriptionKind kind, std::string_view name) {
  update_counts(kind, name, -1);
  can_shrink_ = true;
}

MonotonicTime CountingFilter::shrink_filter_if_due(MonotonicTime now) {
  constexpr Duration kShrinkDelay = 500ms;
  if (std::exchange(can_shrink_, false)) {
    shrink_time_ = std::min(shrink_time_, now + kShrinkDelay);
  }
  if (now >= shrink_time_) {
    shrink_time_ = MonotonicTime::max();
    version_ += std::exchange(filter_, exact_filter_) != exact_filter_ ? 1 : 0;
  }
  return shrink_time_;
}

}  // namespace slotkv
