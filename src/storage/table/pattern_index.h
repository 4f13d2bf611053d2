#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "storage/table/entry_table.h"
#include "util/slot.h"
#include "util/work_limiter.h"

namespace slotkv {

// Remembers the served entries, expired ones included, that match the most recently scanned
// patterns, so that repeating a selective pattern takes no scan. It is no part of the replicated
// state.
//
// The index of a pattern is discarded when it exceeds kMaxEntryCount, or when maintaining it has
// cost about two scans since its last use.
class PatternIndexCache {
 public:
  using Visitor = std::function<void(const Entry&)>;

  static constexpr size_t kMaxIndexCount = 8;
  static constexpr size_t kMaxEntryCount = 32'768;

  // `tables` has the served table, or null, of each slot, and must outlive this object.
  explicit PatternIndexCache(std::span<EntryTable* const> tables);
  PatternIndexCache(const PatternIndexCache&) = delete;
  PatternIndexCache& operator=(const PatternIndexCache&) = delete;
  ~PatternIndexCache();

  bool is_empty() const { return indexes_.empty(); }
  // Returns whether the matches of `pattern` are known without scanning any slot.
  bool has_index(std::string_view pattern) const;
  // Visits every match, and creates or completes the index. `key_count` counts all served keys.
  void visit_matches(std::string_view pattern, uint64_t key_count, const Visitor& visitor,
                     WorkLimiter* limiter = nullptr);
  // Draws uniformly. Returns null unless `pattern` has a complete index that is not empty.
  const Entry* sample_match(std::string_view pattern, uint64_t key_count, Random& random);

  // Must follow each exchange of a served entry. Either entry may be null.
  void replace_entry(Slot slot, std::string_view key, const Entry* old_entry,
                     const Entry* new_entry);
  // Must follow each replacement of the table of `slot`, unless both tables are empty.
  void reset_slot(Slot slot);

 private:
  class PatternIndex;

  // Returns the index of `pattern`, or null, and makes it the most recently used one.
  PatternIndex* use_index(std::string_view pattern, uint64_t key_count);

  std::span<EntryTable* const> tables_;
  std::vector<std::unique_ptr<PatternIndex>> indexes_;  // The least recently used comes first.
};

}  // namespace slotkv
