#pragma once

#include "storage/effect.h"
#include "storage/entry_table.h"

namespace slotkv {

// The tables that result from a merge. Each entry of its inputs is in exactly one of them.
struct MergedTables {
  EntryTable* published = nullptr;
  EntryTable* replaced_served = nullptr;  // May be null or empty.
  EntryTable* rejected_staged = nullptr;  // May be null or empty.

  std::array<EntryTable*, 3> list_tables() const {
    return {published, replaced_served, rejected_staged};
  }
};

// Builds the result of publishing a staged table incrementally, while both inputs keep changing.
// It only indexes the inputs' entries, so it is no part of the replicated state and can be
// discarded at any time. Must not outlive its inputs.
class PreparedMerge {
 public:
  PreparedMerge(StorageContext& context, const EntryTable& served, const EntryTable& staged,
                MergePolicy policy)
      : context_(context), served_(served), staged_(staged), policy_(policy) {}
  PreparedMerge(const PreparedMerge&) = delete;
  PreparedMerge& operator=(const PreparedMerge&) = delete;
  ~PreparedMerge();

  MergePolicy get_policy() const { return policy_; }

  // Indexes about `step_count` further keys and subtracts their number. Returns whether all keys
  // are indexed.
  bool index_next_keys(size_t& step_count);

  // The first must precede, and the second follow, each change of `key` in either input. A served
  // entry that is expired at `now` loses to a staged one.
  void remove_key(std::string_view key, uint64_t hash);
  void index_key(std::string_view key, uint64_t hash, UnixTime now = UnixTime::min());

  // Completes the merge as of `now`. Every served key that is expired at `now` must be marked.
  MergedTables take_tables(UnixTime now);

 private:
  void put_entry(EntryTable*& table, Entry* entry, uint64_t hash);

  StorageContext& context_;
  const EntryTable& served_;
  const EntryTable& staged_;
  MergePolicy policy_;
  MergedTables tables_;
  uint64_t served_position_ = 0;
  uint64_t staged_position_ = 0;
};

}  // namespace slotkv
