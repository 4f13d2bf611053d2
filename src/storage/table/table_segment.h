#pragma once

#include <span>
#include <vector>

#include "storage/table/table_bucket.h"

namespace slotkv {

// Tables order entries by *position*, the high 32 bits of the hash. A cursor is a position, so it
// keeps its meaning when the table is resized.
inline constexpr uint64_t kEndTablePosition = uint64_t{1} << 32;

constexpr uint64_t get_table_position(uint64_t hash) { return hash >> 32; }

enum class MarkedEntries : uint8_t { kInclude, kSkip };

// The parameters and results of one pass that marks expired entries.
struct ExpiryMarkPass {
  UnixTime now;
  size_t max_step_count = SIZE_MAX;  // Checked between segments.
  size_t step_count = 0;             // Examined buckets and tables.
  UnixTime latest_marked_deadline = UnixTime::min();

  bool has_budget() const { return step_count < max_step_count; }
};

// The levels of a segment's expiry index, each found through the one before.
enum class ExpiryLevel : uint8_t { kGroupBounds, kBuckets, kEntries };

struct RehashItem {
  Entry* entry;
  uint64_t hash;
  bool is_marked;
};

// A small open-addressing table for the positions that share their first `depth` bits. Home buckets
// ascend with the position, and probing is linear. EntryTable manages its memory.
//
// Deadline bounds are kept for each bucket, each group of eight buckets and the segment. Writes
// only lower them. mark_expired_entries makes the due ones exact again.
//
// The bounds also cover the field deadlines of hashes. Once such a deadline has passed, marking
// flags the hash's group as having *due fields* instead.
class TableSegment {
 public:
  struct Cell {
    TableBucket* bucket = nullptr;  // Null if the key was not found.
    unsigned index = 0;
  };

  // Has no buckets. Serves as a directory element that refers to an earlier segment of `depth`.
  explicit TableSegment(unsigned depth) : depth_(depth) {}
  // Has room for more than `entry_count` entries.
  TableSegment(DenseBlockPool& pool, unsigned depth, size_t entry_count);
  // Takes the buckets of `source`, if it has any, and leaves it empty.
  TableSegment(DenseBlockPool& pool, TableSegment& source);
  // May move the buckets of any other segment of `pool`.
  void free_buckets(DenseBlockPool& pool);
  // Moves the buckets if they are in a partly used slab.
  void compact_buckets(DenseBlockPool& pool);

  // Returns whether the buckets for `entry_count` entries would exceed the largest slab block.
  static bool should_split(size_t entry_count);

  unsigned get_depth() const { return depth_; }
  size_t count_entries() const { return entry_count_; }
  size_t count_marked_entries() const { return marked_count_; }
  size_t count_unmarked_entries() const { return entry_count_ - marked_count_; }
  size_t get_memory_bytes() const;
  DeadlineBound get_deadline_bound() const { return deadline_bound_; }
  bool is_full() const { return entry_count_ >= get_capacity(bucket_count_); }
  bool is_sparse() const { return entry_count_ <= 2 * (bucket_count_ - 1); }

  const TableBucket& get_home_bucket(uint64_t hash) const {
    return get_bucket_data()[get_home_index(get_table_position(hash))];
  }
  const TableBucket& get_overflow_bucket(uint64_t hash) const {
    return get_bucket_data()[get_next_index(get_home_index(get_table_position(hash)))];
  }
  // Starts loading the group bound that a write with a deadline may lower.
  void prefetch_group_bound(uint64_t hash) const {
    if (count_groups() > 1 && deadline_bound_ != kMaxDeadlineBound) {
      prefetch_line(get_group_bounds() +
                    get_home_index(get_table_position(hash)) / kGroupBucketCount);
    }
  }
  [[gnu::always_inline]] Cell find_cell(std::string_view key, uint64_t hash) const {
    const size_t home_index = get_home_index(get_table_position(hash));
    size_t index = home_index;
    do {
      TableBucket& bucket = get_bucket_data()[index];
      for (const unsigned cell : bucket.match_hash(hash)) {
        if (bucket.get_entry(cell)->get_key() == key) [[likely]] {
          return {&bucket, cell};
        }
      }
      if (!bucket.has_overflow()) {
        break;
      }
      index = get_next_index(index);
    } while (index != home_index);
    return {};
  }
  std::span<const TableBucket> get_buckets() const { return {get_bucket_data(), bucket_count_}; }

  // The key must be absent and the segment not full. `bound` covers the next deadline of `entry`.
  void insert_entry(Entry* entry, uint64_t hash, DeadlineBound bound);
  // Inserts `items` into a new segment that has room for them.
  void fill_buckets(std::span<const RehashItem> items);
  // Starts loading what reading all buckets and then free_buckets will touch.
  void prefetch_rebuild(const DenseBlockPool& pool) const;
  // Both clear the cell's mark.
  void replace_entry(Cell cell, Entry* entry, uint64_t hash, DeadlineBound bound);
  void erase_entry(Cell cell, uint64_t hash);

  // Appends and prefetches a superset of the entries with positions in [first, last].
  void collect_candidates(uint64_t first, uint64_t last, MarkedEntries marked_entries,
                          std::vector<const Entry*>& entries) const;
  const Entry* sample_unmarked_entry(Random& random) const;

  // Starts loading `level` for the first due group.
  void prefetch_due_group(UnixTime now, ExpiryLevel level) const;
  void mark_expired_entries(ExpiryMarkPass& pass);
  void mark_cell(Cell cell);
  void clear_marks();
  // Appends marked entries until `entries` has `max_size` elements.
  void collect_marked_entries(size_t max_size, std::vector<const Entry*>& entries) const;

  bool has_due_fields() const { return due_field_groups_ != 0; }
  // Clears the lowest flag of due fields, and restores the bounds that it replaced. Appends the
  // live hashes under it that have expired fields.
  void collect_due_hashes(UnixTime now, std::vector<const Entry*>& entries);

  // Returns whether the counters and deadline bounds agree with the buckets.
  bool is_consistent() const;

 private:
  static constexpr size_t kGroupBucketCount = 8;
  static constexpr size_t kGroupBitCount = 16;

  // The maximum load is 6.5 of 8 cells.
  static constexpr size_t get_capacity(size_t bucket_count) { return bucket_count * 13 / 2; }
  static size_t choose_bucket_count(size_t entry_count);
  static size_t get_allocation_bytes(size_t bucket_count);
  static uint16_t get_group_bit(size_t group) { return 1U << group % kGroupBitCount; }

  TableBucket* get_bucket_data() const { return static_cast<TableBucket*>(buckets_.get_data()); }
  size_t get_home_index(uint64_t position) const {
    return (position << depth_) % kEndTablePosition * bucket_count_ >> 32;
  }
  size_t get_next_index(size_t index) const { return index + 1 == bucket_count_ ? 0 : index + 1; }
  size_t count_groups() const {
    return (bucket_count_ + kGroupBucketCount - 1) / kGroupBucketCount;
  }
  std::span<TableBucket> get_group(size_t group) const;
  DeadlineBound* get_group_bounds() const {
    return reinterpret_cast<DeadlineBound*>(get_bucket_data() + bucket_count_);
  }
  DeadlineBound get_group_bound(size_t group) const;
  void set_group_bound(size_t group, DeadlineBound bound);

  void lower_bounds(TableBucket& bucket, DeadlineBound bound);
  void unmark_cell(Cell cell);
  void mark_bucket(TableBucket& bucket, ExpiryMarkPass& pass);
  void prefetch_group_buckets(size_t group) const;
  void prefetch_due_entries(size_t group, UnixTime now) const;
  void mark_group(size_t group, ExpiryMarkPass& pass);

  // Followed by the group bounds if there are several groups. Two fields occupy its tail padding.
  [[no_unique_address]] MovableBlock buckets_;
  uint16_t bucket_count_ = 0;
  uint16_t depth_ = 0;
  uint16_t marked_groups_ = 0;     // A superset of get_group_bit of the groups with marked cells.
  uint16_t due_field_groups_ = 0;  // The same for the groups with due fields.
  uint16_t entry_count_ = 0;
  uint16_t marked_count_ = 0;
  DeadlineBound deadline_bound_ = kMaxDeadlineBound;
};

static_assert(sizeof(TableSegment) == 32);  // A directory element never spans two cache lines.

}  // namespace slotkv
