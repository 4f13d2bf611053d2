#include "storage/table/pattern_index.h"

#include <algorithm>
#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>
#include <string>

#include "util/check.h"
#include "util/glob.h"

namespace slotkv {
namespace {

// Approximate costs, relative to rejecting a key by the pattern's literal prefix.
constexpr int64_t kGlobMatchCost = 16;
constexpr int64_t kMaintenanceBudgetPerKey = 32;

}  // namespace

class PatternIndexCache::PatternIndex {
 public:
  explicit PatternIndex(std::string_view pattern)
      : pattern_(pattern), prefix_(pattern.substr(0, pattern.find_first_of("*?[\\"))) {
    is_slot_stale_.set();
  }

  const std::string& get_pattern() const { return pattern_; }
  bool is_complete() const { return !has_stale_slots_; }
  bool should_discard() const {
    return matches_.size() > kMaxEntryCount || maintenance_budget_ < 0;
  }
  void renew_budget(uint64_t key_count) {
    maintenance_budget_ = kMaintenanceBudgetPerKey * static_cast<int64_t>(key_count);
  }

  void reset_slot(Slot slot) {
    is_slot_stale_[slot.value] = true;
    has_stale_slots_ = true;
  }

  void replace_entry(Slot slot, std::string_view key, const Entry* old_entry,
                     const Entry* new_entry) {
    --maintenance_budget_;
    if (!has_prefix(key) || is_slot_stale_[slot.value]) {
      return;
    }
    maintenance_budget_ -= kGlobMatchCost;
    if (!glob_.matches(key)) {
      return;
    }
    if (old_entry != nullptr) {
      remove_match({slot.value, old_entry});
    }
    if (new_entry != nullptr) {
      add_match({slot.value, new_entry});
    }
  }

  const Entry* sample_match(Random& random) const {
    return has_stale_slots_ || matches_.empty()
               ? nullptr
               : matches_[random.draw_below(matches_.size())].second;
  }

  void visit_matches(std::span<EntryTable* const> tables, const Visitor& visitor,
                     WorkLimiter* limiter) {
    for (size_t index = 0; index < matches_.size();) {
      if (is_slot_stale_[matches_[index].first]) {
        remove_match(matches_[index]);
      } else {
        visitor(*matches_[index++].second);
      }
    }
    if (!std::exchange(has_stale_slots_, false)) {
      return;
    }
    std::vector<const Entry*> entries;
    for (size_t index = 0; index < kSlotCount; ++index) {
      if (is_slot_stale_[index] && tables[index] != nullptr) {
        scan_table(make_slot(index), *tables[index], visitor, limiter, entries);
      }
    }
    is_slot_stale_.reset();
  }

 private:
  // A slot number and an entry, which may have been freed if the slot is stale.
  using Match = std::pair<uint16_t, const Entry*>;

  bool has_prefix(std::string_view key) const {
    return std::ranges::mismatch(prefix_, key).in1 == prefix_.end();
  }

  void add_match(Match match) {
    if (matches_.size() <= kMaxEntryCount) {
      match_indexes_.emplace(match, matches_.size());
      matches_.push_back(match);
    }
  }

  void remove_match(Match match) {
    const auto position = match_indexes_.find(match);
    SLOTKV_CHECK(position != match_indexes_.end());
    match_indexes_.at(matches_.back()) = position->second;
    matches_[position->second] = matches_.back();
    matches_.pop_back();
    match_indexes_.erase(position);
  }

  void scan_table(Slot slot, const EntryTable& table, const Visitor& visitor, WorkLimiter* limiter,
                  std::vector<const Entry*>& entries) {
    for (uint64_t position = 0; position < kEndTablePosition; entries.clear()) {
      position = table.scan_entries(position, SIZE_MAX, MarkedEntries::kInclude, entries);
      for (const Entry* entry : entries) {
        if (limiter != nullptr) {
          limiter->add_steps(1, entry->get_key().size());
        }
        if (has_prefix(entry->get_key()) && glob_.matches(entry->get_key())) {
          add_match({slot.value, entry});
          visitor(*entry);
        }
      }
    }
  }

  std::string pattern_;
  GlobPattern glob_{pattern_};
  std::string prefix_;  // Every match starts with it.
  int64_t maintenance_budget_ = 0;
  std::vector<Match> matches_;
  // Never iterated, because its order depends on addresses.
  boost::unordered_flat_map<Match, size_t> match_indexes_;
  bool has_stale_slots_ = true;
  std::bitset<kSlotCount> is_slot_stale_;  // The slot must be scanned again.
};

PatternIndexCache::PatternIndexCache(std::span<EntryTable* const> tables) : tables_(tables) {}

PatternIndexCache::~PatternIndexCache() = default;

bool PatternIndexCache::has_index(std::string_view pattern) const {
  const auto position = std::ranges::find(indexes_, pattern, &PatternIndex::get_pattern);
  return position != indexes_.end() && (*position)->is_complete();
}

PatternIndexCache::PatternIndex* PatternIndexCache::use_index(std::string_view pattern,
                                                              uint64_t key_count) {
  const auto position = std::ranges::find(indexes_, pattern, &PatternIndex::get_pattern);
  if (position == indexes_.end()) {
    return nullptr;
  }
  std::rotate(position, position + 1, indexes_.end());
  indexes_.back()->renew_budget(key_count);
  return indexes_.back().get();
}

void PatternIndexCache::visit_matches(std::string_view pattern, uint64_t key_count,
                                      const Visitor& visitor, WorkLimiter* limiter) {
  // The index is outside the cache meanwhile, so that it is discarded if `limiter` ends the scan.
  std::unique_ptr<PatternIndex> index;
  if (use_index(pattern, key_count) == nullptr) {
    index = std::make_unique<PatternIndex>(pattern);
    index->renew_budget(key_count);
  } else {
    index = std::move(indexes_.back());
    indexes_.pop_back();
  }
  index->visit_matches(tables_, visitor, limiter);
  if (!index->should_discard()) {
    indexes_.push_back(std::move(index));
  }
  if (indexes_.size() > kMaxIndexCount) {
    indexes_.erase(indexes_.begin());
  }
}

const Entry* PatternIndexCache::sample_match(std::string_view pattern, uint64_t key_count,
                                             Random& random) {
  const PatternIndex* index = use_index(pattern, key_count);
  return index == nullptr ? nullptr : index->sample_match(random);
}

void PatternIndexCache::replace_entry(Slot slot, std::string_view key, const Entry* old_entry,
                                      const Entry* new_entry) {
  for (const auto& index : indexes_) {
    index->replace_entry(slot, key, old_entry, new_entry);
  }
  std::erase_if(indexes_, [](const auto& index) { return index->should_discard(); });
}

void PatternIndexCache::reset_slot(Slot slot) {
  for (const auto& index : indexes_) {
    index->reset_slot(slot);
  }
}

}  // namespace slotkv
