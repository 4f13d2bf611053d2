#pragma once

#include "storage/effects/effect.h"
#include "storage/table/entry_table.h"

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
//
// The *base* is the table that will be served at the publication. With a nonzero `base_id`, it is
// still in that staging area, and may not exist yet.
class PreparedMerge {
 public:
  PreparedMerge(StorageContext& context, StagingId base_id, const EntryTable* base,
                const EntryTable& staged, MergePolicy policy)
      : context_(context),
        base_id_(base_id),
        base_(base),
        staged_(staged),
        policy_(policy),
        base_position_(base == nullptr ? kEndTablePosition : 0) {}
  PreparedMerge(const PreparedMerge&) = delete;
  PreparedMerge& operator=(const PreparedMerge&) = delete;
  ~PreparedMerge();

  MergePolicy get_policy() const { return policy_; }
  StagingId get_base_id() const { return base_id_; }
  bool is_complete() const {
    return base_position_ == kEndTablePosition && staged_position_ == kEndTablePosition;
  }
  // Has the indexed keys that both inputs have. May be null.
  const EntryTable* get_common_keys() const {
    return policy_ == MergePolicy::kKeepLiveKeys ? tables_.rejected_staged
                                                 : tables_.replaced_served;
  }
  // `base` must still be empty.
  void handle_base_created(const EntryTable& base) { base_ = &base; }
  void handle_base_published() { base_id_ = {}; }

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
  StagingId base_id_;
  const EntryTable* base_;
  const EntryTable& staged_;
  MergePolicy policy_;
  MergedTables tables_;
  uint64_t base_position_;
  uint64_t staged_position_ = 0;
};

}  // namespace slotkv
