#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <vector>

#include "pubsub/channel_filter.h"
#include "util/auto_unlink_list.h"

namespace slotkv {

// The position of one pattern in a PatternIndex.
struct PatternIndexHook : AutoUnlinkHook {
  uint64_t fragment_key = 0;  // Zero if the pattern is in the group of its prefix.
};

// Finds the patterns that may match a channel. The first few patterns of each literal prefix form
// the group of that prefix. Each further one joins the smallest group among its fragments, which
// are the substrings of up to kMaxFragmentBytes that every match contains.
class PatternIndex {
 public:
  struct Group {
    AutoUnlinkList<PatternIndexHook> patterns;
    size_t pattern_count = 0;
    mutable uint64_t search_number = 0;  // Of the last search that has returned the group.
  };

  explicit PatternIndex(uint64_t hash_seed) : fragment_groups_(0, FragmentHash{hash_seed}) {}

  void add_pattern(std::string_view pattern, PatternIndexHook& hook);
  void remove_pattern(std::string_view pattern, PatternIndexHook& hook);
  // Returns each group once. The result is valid until the next call. `prefix_sizes` is that of a
  // ChannelFilter which includes all patterns.
  const std::vector<const Group*>& find_groups(std::string_view channel,
                                               uint64_t prefix_sizes) const;

 private:
  static constexpr size_t kMaxFragmentBytes = 7;

  struct FragmentHash {
    uint64_t seed = 0;
    size_t operator()(uint64_t key) const { return key ^ seed; }  // The map mixes the result.
  };

  // Returns zero if `pattern` has no literal byte.
  uint64_t select_fragment_key(std::string_view pattern) const;

  std::map<std::string, Group, std::less<>> prefix_groups_;
  boost::unordered_flat_map<uint64_t, std::unique_ptr<Group>, FragmentHash> fragment_groups_;
  std::array<size_t, kMaxFragmentBytes + 1> fragment_counts_{};  // By size.
  mutable uint64_t search_count_ = 0;
  mutable std::vector<const Group*> found_groups_;
};

}  // namespace slotkv
