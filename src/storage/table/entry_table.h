#pragma once

#include <span>
#include <vector>

#include "storage/table/table_segment.h"

namespace slotkv {

// Physical counters. They include expired keys that are not reclaimed yet.
struct KeyCounters {
  uint64_t key_count = 0;
  uint64_t expiring_key_count = 0;
  uint64_t memory_bytes = 0;

  void operator+=(const KeyCounters& other) {
    key_count += other.key_count;
    expiring_key_count += other.expiring_key_count;
    memory_bytes += other.memory_bytes;
  }
  void operator-=(const KeyCounters& other) {
    key_count -= other.key_count;
    expiring_key_count -= other.expiring_key_count;
    memory_bytes -= other.memory_bytes;
  }
  friend bool operator==(const KeyCounters&, const KeyCounters&) = default;
};

// An extendible hash table of entries: the keys of one slot, or the elements of one collection. A
// directory maps the first bits of a position to a segment. Growing and shrinking rebuild one
// segment of at most 819 entries at a time.
//
// The table accounts for the memory of its entries but never frees them: functions that remove an
// entry return it. Each `hash` parameter is the context's hash of the entry's key.
class EntryTable {
 public:
  explicit EntryTable(StorageContext& context);
  // `other` may then only be destroyed.
  EntryTable(EntryTable&& other) noexcept;
  ~EntryTable();

  // memory_bytes includes this object, the directory and the buckets.
  const KeyCounters& get_counters() const { return counters_; }
  void prefetch_counters() const { prefetch_line(&deadline_bound_); }
  size_t count_entries() const { return counters_.key_count; }
  size_t get_memory_bytes() const { return counters_.memory_bytes; }
  size_t get_mean_entry_bytes() const { return get_memory_bytes() / count_entries(); }

  Entry* find_entry(std::string_view key, uint64_t hash) const {
    const TableSegment::Cell cell = get_segment(get_table_position(hash)).find_cell(key, hash);
    return cell.bucket == nullptr ? nullptr : cell.bucket->get_entry(cell.index);
  }
  // The two steps that lead to get_home_bucket without a cache miss.
  void prefetch_header() const {
    prefetch_line(this);
    prefetch_line(reinterpret_cast<const char*>(&only_segment_ + 1) - 1);
  }
  void prefetch_segment(uint64_t hash) const {
    prefetch_line(&directory_[get_table_position(hash) >> (32 - depth_)]);
  }
  const TableBucket& get_home_bucket(uint64_t hash) const {
    return get_segment(get_table_position(hash)).get_home_bucket(hash);
  }
  void prefetch_group_bound(uint64_t hash) const {
    get_segment(get_table_position(hash)).prefetch_group_bound(hash);
  }
  const TableBucket& get_overflow_bucket(uint64_t hash) const {
    return get_segment(get_table_position(hash)).get_overflow_bucket(hash);
  }

  // Makes room for `count` entries in a table that still has one segment.
  void reserve_entries(size_t count);
  // Each returns the entry that had the key, or null.
  Entry* put_entry(Entry* entry, uint64_t hash);
  Entry* erase_entry(std::string_view key, uint64_t hash);

  // Calls `modify`, which changes the value or deadline of the stored large `entry` in place.
  template <typename Function>
  void modify_entry(Entry& entry, uint64_t hash, const Function& modify) {
    counters_ -= measure_entry(entry);
    modify();
    counters_ += measure_entry(entry);
    put_entry(&entry, hash);
  }

  // Appends exactly the entries with positions in [position, result): about `count` of them, or
  // fewer at the end of a segment. The last call returns kEndTablePosition.
  uint64_t scan_entries(uint64_t position, size_t count, MarkedEntries marked_entries,
                        std::vector<const Entry*>& entries) const;
  void visit_entries(const std::function<void(const Entry&)>& visitor) const;
  // Appends the entries that are expired at `now`, without marking them.
  void collect_expired_entries(UnixTime now, std::vector<const Entry*>& entries) const;
  // Likewise, and also appends the live hashes that have expired fields.
  void collect_due_entries(UnixTime now, std::vector<const Entry*>& entries) const;
  // Draws uniformly. There must be an unmarked entry.
  const Entry* sample_unmarked_entry(Random& random) const;

  // Moves the buckets at `position` and the directory, if that helps to empty a slab.
  void compact_index(uint64_t position);
  // Returns the part of get_memory_bytes that is not entries.
  size_t measure_index_bytes() const;
  // Corrects the counters after entries were modified through another table.
  void recount_entries() { counters_ = compute_counters(); }

  // Moves the entries of one segment to `entries`, or returns false if no segment is left. After
  // the first call, the table supports only this function and destruction.
  bool drain_segment(std::vector<Entry*>& entries);

  // The expiry index. The bound covers the unmarked entries.
  DeadlineBound get_deadline_bound() const { return deadline_bound_; }
  size_t count_marked_entries() const { return marked_count_; }
  size_t count_unmarked_entries() const { return count_entries() - marked_count_; }
  // Starts loading `level` for the first few due segments.
  void prefetch_due_segments(UnixTime now, ExpiryLevel level) const;
  void mark_expired_entries(ExpiryMarkPass& pass);
  // Marks the stored, unmarked entry of `key`, whatever its deadline.
  void mark_entry(std::string_view key, uint64_t hash);
  void clear_marks();
  // Appends marked entries until `entries` has `max_size` elements.
  void collect_marked_entries(size_t max_size, std::vector<const Entry*>& entries) const;
  // Whether marking may have found a live hash with expired fields.
  bool has_due_fields() const { return has_due_fields_; }
  // Appends such hashes until `entries` has at least `min_size` elements. Marking finds them again
  // if the caller leaves expired fields.
  void collect_due_hashes(UnixTime now, size_t min_size, std::vector<const Entry*>& entries);

  // Returns whether a recount agrees with the counters and the expiry index.
  bool is_consistent() const;

 private:
  static KeyCounters measure_entry(const Entry& entry) {
    return {1, entry.get_deadline() == kNoDeadline ? 0U : 1U, entry.get_memory_bytes()};
  }

  std::span<TableSegment> get_directory() const { return {directory_, size_t{1} << depth_}; }
  KeyCounters compute_counters() const;
  size_t get_directory_bytes() const;
  // A segment that covers several directory elements is stored in the first of them.
  TableSegment& get_segment(uint64_t position) const {
    if (depth_ == 0) {
      return *directory_;
    }
    const size_t index = position >> (32 - depth_);
    const unsigned unused_bit_count = depth_ - directory_[index].get_depth();
    return directory_[index >> unused_bit_count << unused_bit_count];
  }

  void rebuild_segment(uint64_t position, size_t reserved_count = 0);
  void extract_items(TableSegment& segment, std::vector<RehashItem>& items);
  void build_segments(uint64_t first_position, unsigned depth, std::span<RehashItem> items,
                      size_t reserved_count);
  void resize_directory(unsigned new_depth);

  TableSegment* directory_ = &only_segment_;
  uint16_t depth_ = 0;
  bool has_due_fields_ = false;
  uint32_t drained_segment_count_ = 0;
  TableSegment only_segment_;  // The directory while depth_ is zero.
  KeyCounters counters_;
  uint64_t marked_count_ = 0;
  DeadlineBound deadline_bound_ = kMaxDeadlineBound;
  StorageContext& context_;
};

}  // namespace slotkv
