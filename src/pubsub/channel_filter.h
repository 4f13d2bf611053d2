#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <string>
#include <vector>

#include "pubsub/message.h"

namespace slotkv {

enum class SubscriptionKind : uint8_t { kChannel, kPattern, kShardChannel };
inline constexpr size_t kSubscriptionKindCount = 3;

inline constexpr size_t kMaxPatternPrefixBytes = 63;

// Returns up to kMaxPatternPrefixBytes with which every match of `pattern` starts.
std::string_view get_pattern_prefix(std::string_view pattern);

// A summary of subscriptions in at most 2 KiB. It has false positives, but no false negatives.
// The fields are part of the peer protocol.
struct ChannelFilter {
  static constexpr size_t kBitCount = 16'384;

  // One bit for the hash of each channel and pattern prefix. Empty if none is set.
  std::string bits;
  uint64_t prefix_sizes = 0;  // Bit N is set if a pattern's prefix has N bytes.
  bool has_shard_channels = false;

  bool is_empty() const { return bits.empty() && !has_shard_channels; }
  bool may_match(const PublishedMessage& message) const;

  bool is_valid() const { return bits.empty() || bits.size() == kBitCount / 8; }
  friend bool operator==(const ChannelFilter&, const ChannelFilter&) = default;
};

// Calls `visitor` with each prefix of `channel` whose size is in `prefix_sizes`.
template <typename Visitor>
void visit_prefixes(std::string_view channel, uint64_t prefix_sizes, const Visitor& visitor) {
  for (; prefix_sizes != 0 && static_cast<size_t>(std::countr_zero(prefix_sizes)) <= channel.size();
       prefix_sizes &= prefix_sizes - 1) {
    visitor(channel.substr(0, std::countr_zero(prefix_sizes)));
  }
}

// Maintains the ChannelFilter of a changing set of names. A removal takes effect only after a
// delay, so a client that repeatedly subscribes and unsubscribes does not change it.
class CountingFilter {
 public:
  void add_name(SubscriptionKind kind, std::string_view name);
  void remove_name(SubscriptionKind kind, std::string_view name);
  // Returns the time for the next call, if no name is removed meanwhile.
  MonotonicTime shrink_filter_if_due(MonotonicTime now);

  const ChannelFilter& get_filter() const { return filter_; }
  // Increases with each change of the filter. Never zero.
  uint64_t get_version() const { return version_; }

 private:
  // Adds `delta` to the counters of `name`, and updates exact_filter_.
  void update_counts(SubscriptionKind kind, std::string_view name, int delta);

  ChannelFilter filter_;
  ChannelFilter exact_filter_;  // Without the removed names.
  uint64_t version_ = 1;
  bool can_shrink_ = false;
  MonotonicTime shrink_time_ = MonotonicTime::max();
  std::vector<int> bit_counts_;  // Allocated at the first use.
  std::array<int, kMaxPatternPrefixBytes + 1> prefix_size_counts_{};
  int hashed_name_count_ = 0;
  int shard_channel_count_ = 0;
};

}  // namespace slotkv
