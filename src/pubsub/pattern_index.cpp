#include "pubsub/pattern_index.h"

#include "util/glob.h"

namespace slotkv {
namespace {

// Evaluating this many patterns costs about as much as a search for the fragments of a channel.
constexpr size_t kMaxPrefixGroupSize = 8;

// The lowest byte of a key is the size of its fragment, whose bytes are the lowest of `window`.
uint64_t make_fragment_key(uint64_t window, size_t size) {
  return (window & ((uint64_t{1} << 8 * size) - 1)) << 8 | size;
}

size_t get_fragment_size(uint64_t key) { return key & 0xFF; }

// Calls `visitor` with the key of each substring of `text` that has `size` bytes.
void visit_fragment_keys(std::string_view text, size_t size, const auto& visitor) {
  uint64_t window = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    window = window << 8 | static_cast<uint8_t>(text[index]);
    if (index + 1 >= size) {
      visitor(make_fragment_key(window, size));
    }
  }
}

}  // namespace

uint64_t PatternIndex::select_fragment_key(std::string_view pattern) const {
  uint64_t best_key = 0;
  size_t min_count = SIZE_MAX;
  for (std::string_view literal; !(literal = consume_pattern_literal(pattern)).empty();) {
    const size_t size = std::min(literal.size(), kMaxFragmentBytes);
    visit_fragment_keys(literal, size, [&](uint64_t key) {
      const auto group = fragment_groups_.find(key);
      const size_t count = group == fragment_groups_.end() ? 0 : group->second->pattern_count;
      if (count < min_count || (count == min_count && size >= get_fragment_size(best_key))) {
        min_count = count;
        best_key = key;
      }
    });
  }
  return best_key;
}

void PatternIndex::add_pattern(std::string_view pattern, PatternIndexHook& hook) {
  Group* group = &prefix_groups_[std::string(get_pattern_prefix(pattern))];
  hook.fragment_key = group->pattern_count < kMaxPrefixGroupSize ? 0 : select_fragment_key(pattern);
  if (hook.fragment_key != 0) {
    group = fragment_groups_.try_emplace(hook.fragment_key, std::make_unique<Group>())
                .first->second.get();
    ++fragment_counts_[get_fragment_size(hook.fragment_key)];
  }
  group->patterns.push_back(hook);
  ++group->pattern_count;
}

void PatternIndex::remove_pattern(std::string_view pattern, PatternIndexHook& hook) {
  hook.unlink();
  if (hook.fragment_key != 0) {
    --fragment_counts_[get_fragment_size(hook.fragment_key)];
    if (--fragment_groups_.at(hook.fragment_key)->pattern_count == 0) {
      fragment_groups_.erase(hook.fragment_key);
    }
  } else if (const auto group = prefix_groups_.find(get_pattern_prefix(pattern));
             --group->second.pattern_count == 0) {
    prefix_groups_.erase(group);
  }
}

const std::vector<const PatternIndex::Group*>& PatternIndex::find_groups(
    std::string_view channel, uint64_t prefix_sizes) const {
  found_groups_.clear();
  visit_prefixes(channel, prefix_sizes, [&](std::string_view prefix) {
    if (const auto group = prefix_groups_.find(prefix); group != prefix_groups_.end()) {
      found_groups_.push_back(&group->second);
    }
  });
  ++search_count_;
  const auto add_fragment_group = [&](uint64_t key) {
    const auto group = fragment_groups_.find(key);
    if (group != fragment_groups_.end() &&
        std::exchange(group->second->search_number, search_count_) != search_count_) {
      found_groups_.push_back(group->second.get());
    }
  };
  for (size_t size = 1; size <= kMaxFragmentBytes; ++size) {
    if (fragment_counts_[size] > 0) {
      visit_fragment_keys(channel, size, add_fragment_group);
    }
  }
  return found_groups_;
}

}  // namespace slotkv
