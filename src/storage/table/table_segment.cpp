#include "storage/table/table_segment.h"

#include <boost/container/small_vector.hpp>
#include <memory>

namespace slotkv {
namespace {

// One cache line of group bounds covers this many buckets.
constexpr size_t kBucketsPerBoundLine = 64;

constexpr size_t count_bound_lines(size_t bucket_count) {
  return bucket_count <= 8 ? 0 : (bucket_count + kBucketsPerBoundLine - 1) / kBucketsPerBoundLine;
}

}  // namespace

TableSegment::TableSegment(DenseBlockPool& pool, unsigned depth, size_t entry_count)
    : depth_(depth) {
  const size_t bucket_count = choose_bucket_count(entry_count);
  SLOTKV_CHECK(get_capacity(bucket_count) <= UINT16_MAX);  // Allows 50 billion entries in a table.
  bucket_count_ = bucket_count;
  pool.allocate_block(buckets_, get_allocation_bytes(bucket_count_));
  std::uninitialized_default_construct_n(get_bucket_data(), bucket_count_);
  for (size_t group = 0; group < count_groups(); ++group) {
    set_group_bound(group, kMaxDeadlineBound);
  }
}

TableSegment::TableSegment(DenseBlockPool& pool, TableSegment& source)
    : bucket_count_(std::exchange(source.bucket_count_, 0)),
      depth_(source.depth_),
      marked_groups_(std::exchange(source.marked_groups_, 0)),
      due_field_groups_(std::exchange(source.due_field_groups_, 0)),
      entry_count_(std::exchange(source.entry_count_, 0)),
      marked_count_(std::exchange(source.marked_count_, 0)),
      deadline_bound_(std::exchange(source.deadline_bound_, kMaxDeadlineBound)) {
  if (bucket_count_ > 0) {
    pool.transfer_block(source.buckets_, buckets_, get_allocation_bytes(bucket_count_));
  }
}

void TableSegment::free_buckets(DenseBlockPool& pool) {
  if (bucket_count_ > 0) {
    pool.free_block(buckets_, get_allocation_bytes(bucket_count_));
  }
  bucket_count_ = marked_groups_ = due_field_groups_ = entry_count_ = marked_count_ = 0;
  deadline_bound_ = kMaxDeadlineBound;
}

void TableSegment::compact_buckets(DenseBlockPool& pool) {
  pool.compact_block(buckets_, get_allocation_bytes(bucket_count_));
}

// Allocations have 1, 2, 3, 4, 6, 8, 12, ... cache lines. Two sizes per doubling keep the load of a
// growing segment above 54%.
size_t TableSegment::choose_bucket_count(size_t entry_count) {
  for (size_t line_count = 1;; line_count += (std::bit_floor(line_count) + 1) / 2) {
    const size_t bucket_count = line_count - count_bound_lines(line_count);
    if (get_capacity(bucket_count) > entry_count + entry_count / 16) {
      return bucket_count;
    }
  }
}

size_t TableSegment::get_allocation_bytes(size_t bucket_count) {
  return (bucket_count + count_bound_lines(bucket_count)) * sizeof(TableBucket);
}

bool TableSegment::should_split(size_t entry_count) {
  return get_allocation_bytes(choose_bucket_count(entry_count)) > SlabAllocator::kMaxSlabBlockBytes;
}

size_t TableSegment::get_memory_bytes() const {
  return SlabAllocator::get_block_bytes(get_allocation_bytes(bucket_count_));
}

void TableSegment::insert_entry(Entry* entry, uint64_t hash, DeadlineBound bound) {
  size_t index = get_home_index(get_table_position(hash));
  while (get_bucket_data()[index].get_empty_cells().bits == 0) {
    get_bucket_data()[index].adjust_overflow_count(1);
    index = get_next_index(index);
  }
  TableBucket& bucket = get_bucket_data()[index];
  lower_bounds(bucket, bound);
  bucket.set_entry(*bucket.get_empty_cells(), entry, hash);
  ++entry_count_;
}

// Keeps each bucket's state in a local array, because reading it back from the bucket would wait
// for the narrower stores of the previous item.
void TableSegment::fill_buckets(std::span<const RehashItem> items) {
  struct BucketState {
    DeadlineBound bound = kMaxDeadlineBound;
    unsigned cell_count = 0;
  };
  boost::container::small_vector<BucketState, 128> states(bucket_count_);
  TableBucket* const buckets = get_bucket_data();
  for (const RehashItem& item : items) {
    size_t index = get_home_index(get_table_position(item.hash));
    for (; states[index].cell_count == TableBucket::kCellCount; index = get_next_index(index)) {
      buckets[index].adjust_overflow_count(1);
    }
    BucketState& state = states[index];
    if (item.is_marked) {
      mark_cell({&buckets[index], state.cell_count});
    } else {
      state.bound = std::min(state.bound, make_deadline_bound(item.entry->get_next_deadline()));
    }
    buckets[index].set_entry(state.cell_count++, item.entry, item.hash);
  }
  for (size_t index = 0; index < states.size(); ++index) {
    lower_bounds(buckets[index], states[index].bound);
  }
  entry_count_ = items.size();
}

void TableSegment::prefetch_rebuild(const DenseBlockPool& pool) const {
  for (const TableBucket& bucket : get_buckets()) {
    prefetch_line(&bucket);
  }
  pool.prefetch_free(buckets_, get_allocation_bytes(bucket_count_));
}

void TableSegment::replace_entry(Cell cell, Entry* entry, uint64_t hash, DeadlineBound bound) {
  unmark_cell(cell);
  lower_bounds(*cell.bucket, bound);
  cell.bucket->set_entry(cell.index, entry, hash);
}

void TableSegment::erase_entry(Cell cell, uint64_t hash) {
  unmark_cell(cell);
  cell.bucket->clear_entry(cell.index);
  --entry_count_;
  for (size_t index = get_home_index(get_table_position(hash));
       &get_bucket_data()[index] != cell.bucket; index = get_next_index(index)) {
    get_bucket_data()[index].adjust_overflow_count(-1);
  }
}

void TableSegment::collect_candidates(uint64_t first, uint64_t last, MarkedEntries marked_entries,
                                      std::vector<const Entry*>& entries) const {
  size_t index = get_home_index(first);
  const size_t home_bucket_count = get_home_index(last) - index + 1;
  for (size_t visited_count = 1; visited_count <= bucket_count_; ++visited_count) {
    const TableBucket& bucket = get_bucket_data()[index];
    for (const unsigned cell : marked_entries == MarkedEntries::kSkip ? bucket.get_unmarked_cells()
                                                                      : bucket.get_used_cells()) {
      bucket.prefetch_entry(cell);
      entries.push_back(bucket.get_entry(cell));
    }
    if (visited_count >= home_bucket_count && !bucket.has_overflow()) {
      return;
    }
    index = get_next_index(index);
  }
}

// Rejection sampling over cells. It takes about two draws on average without marks, and about a
// thousand, all within 8 KiB, if a full segment has one unmarked entry.
const Entry* TableSegment::sample_unmarked_entry(Random& random) const {
  while (true) {
    const size_t draw = random.draw_below(size_t{bucket_count_} * TableBucket::kCellCount);
    const TableBucket& bucket = get_bucket_data()[draw / TableBucket::kCellCount];
    const size_t cell = draw % TableBucket::kCellCount;
    if ((bucket.get_unmarked_cells().bits >> cell & 1) != 0) {
      return bucket.get_entry(cell);
    }
  }
}

std::span<TableBucket> TableSegment::get_group(size_t group) const {
  const size_t first_index = group * kGroupBucketCount;
  return {get_bucket_data() + first_index,
          std::min(kGroupBucketCount, bucket_count_ - first_index)};
}

DeadlineBound TableSegment::get_group_bound(size_t group) const {
  return count_groups() == 1 ? deadline_bound_ : get_group_bounds()[group];
}

void TableSegment::set_group_bound(size_t group, DeadlineBound bound) {
  (count_groups() == 1 ? deadline_bound_ : get_group_bounds()[group]) = bound;
}

[[gnu::always_inline]] inline void TableSegment::lower_bounds(TableBucket& bucket,
                                                              DeadlineBound bound) {
  if (bound >= bucket.get_deadline_bound()) {
    return;
  }
  bucket.set_deadline_bound(bound);
  const size_t group = (&bucket - get_bucket_data()) / kGroupBucketCount;
  set_group_bound(group, std::min(get_group_bound(group), bound));
  deadline_bound_ = std::min(deadline_bound_, bound);
}

void TableSegment::mark_cell(Cell cell) {
  cell.bucket->toggle_mark(cell.index);
  ++marked_count_;
  marked_groups_ |= get_group_bit((cell.bucket - get_bucket_data()) / kGroupBucketCount);
}

void TableSegment::unmark_cell(Cell cell) {
  if (cell.bucket->is_marked(cell.index)) {
    cell.bucket->toggle_mark(cell.index);
    if (--marked_count_ == 0) {
      marked_groups_ = 0;
    }
  }
}

void TableSegment::mark_bucket(TableBucket& bucket, ExpiryMarkPass& pass) {
  UnixTime earliest_deadline = kNoDeadline;
  for (const unsigned cell : bucket.get_unmarked_cells()) {
    const Entry& entry = *bucket.get_entry(cell);
    if (entry.is_expired(pass.now)) {
      mark_cell({&bucket, cell});
      pass.latest_marked_deadline = std::max(pass.latest_marked_deadline, entry.get_deadline());
    } else if (entry.is_expiring_hash()) [[unlikely]] {
      earliest_deadline = std::min(earliest_deadline, entry.get_next_deadline(pass.now));
      if (entry.get_next_deadline() <= pass.now) {
        due_field_groups_ |= get_group_bit((&bucket - get_bucket_data()) / kGroupBucketCount);
      }
    } else {
      earliest_deadline = std::min(earliest_deadline, entry.get_deadline());
    }
  }
  bucket.set_deadline_bound(make_deadline_bound(earliest_deadline));
  ++pass.step_count;
}

void TableSegment::prefetch_group_buckets(size_t group) const {
  for (const TableBucket& bucket : get_group(group)) {
    prefetch_line(&bucket);
  }
}

void TableSegment::prefetch_due_entries(size_t group, UnixTime now) const {
  for (const TableBucket& bucket : get_group(group)) {
    if (is_bound_due(bucket.get_deadline_bound(), now)) {
      for (const unsigned cell : bucket.get_unmarked_cells()) {
        prefetch_entry_key(bucket.get_entry(cell));
      }
    }
  }
}

void TableSegment::prefetch_due_group(UnixTime now, ExpiryLevel level) const {
  if (level == ExpiryLevel::kGroupBounds) {
    for (size_t line = 0; line < count_bound_lines(bucket_count_); ++line) {
      prefetch_line(get_bucket_data() + bucket_count_ + line);
    }
    return;
  }
  for (size_t group = 0; group < count_groups(); ++group) {
    if (is_bound_due(get_group_bound(group), now)) {
      return level == ExpiryLevel::kBuckets ? prefetch_group_buckets(group)
                                            : prefetch_due_entries(group, now);
    }
  }
}

void TableSegment::mark_group(size_t group, ExpiryMarkPass& pass) {
  DeadlineBound group_bound = kMaxDeadlineBound;
  for (TableBucket& bucket : get_group(group)) {
    if (is_bound_due(bucket.get_deadline_bound(), pass.now)) {
      mark_bucket(bucket, pass);
    }
    group_bound = std::min(group_bound, bucket.get_deadline_bound());
  }
  set_group_bound(group, group_bound);
}

void TableSegment::mark_expired_entries(ExpiryMarkPass& pass) {
  for (size_t group = 0; group < count_groups(); ++group) {
    if (is_bound_due(get_group_bound(group), pass.now)) {
      prefetch_due_entries(group, pass.now);
    }
  }
  DeadlineBound segment_bound = kMaxDeadlineBound;
  for (size_t group = 0; group < count_groups(); ++group) {
    if (is_bound_due(get_group_bound(group), pass.now)) {
      mark_group(group, pass);
    }
    segment_bound = std::min(segment_bound, get_group_bound(group));
  }
  deadline_bound_ = segment_bound;
}

void TableSegment::clear_marks() {
  for (TableBucket* bucket = get_bucket_data(); marked_count_ > 0; ++bucket) {
    for (const unsigned cell : bucket->get_marked_cells()) {
      unmark_cell({bucket, cell});
      lower_bounds(*bucket, 0);
    }
  }
}

void TableSegment::collect_marked_entries(size_t max_size,
                                          std::vector<const Entry*>& entries) const {
  for (size_t group = 0; group < count_groups(); ++group) {
    if ((marked_groups_ & get_group_bit(group)) == 0) {
      continue;
    }
    for (const TableBucket& bucket : get_group(group)) {
      for (const unsigned cell : bucket.get_marked_cells()) {
        if (entries.size() >= max_size) {
          return;
        }
        prefetch_entry_key(entries.emplace_back(bucket.get_entry(cell)));
      }
    }
  }
}

void TableSegment::collect_due_hashes(UnixTime now, std::vector<const Entry*>& entries) {
  const size_t first_group = std::countr_zero(due_field_groups_);
  due_field_groups_ ^= get_group_bit(first_group);
  for (size_t group = first_group; group < count_groups(); group += kGroupBitCount) {
    prefetch_due_entries(group, kNoDeadline);
    for (TableBucket& bucket : get_group(group)) {
      for (const unsigned cell : bucket.get_unmarked_cells()) {
        const Entry* entry = bucket.get_entry(cell);
        const UnixTime deadline = entry->get_next_deadline();
        lower_bounds(bucket, make_deadline_bound(deadline));
        if (deadline <= now && !entry->is_expired(now)) {
          entries.push_back(entry);
        }
      }
    }
  }
}

bool TableSegment::is_consistent() const {
  size_t entry_count = 0;
  size_t marked_count = 0;
  bool is_indexed = true;
  for (size_t group = 0; group < count_groups(); ++group) {
    is_indexed &= deadline_bound_ <= get_group_bound(group);
    for (const TableBucket& bucket : get_group(group)) {
      entry_count += std::popcount(bucket.get_used_cells().bits);
      marked_count += std::popcount(bucket.get_marked_cells().bits);
      is_indexed &= get_group_bound(group) <= bucket.get_deadline_bound();
      is_indexed &=
          bucket.get_marked_cells().bits == 0 || (marked_groups_ & get_group_bit(group)) != 0;
      for (const unsigned cell : bucket.get_unmarked_cells()) {
        const Entry& entry = *bucket.get_entry(cell);
        const bool is_flagged = (due_field_groups_ & get_group_bit(group)) != 0;
        is_indexed &=
            bucket.get_deadline_bound() <=
            make_deadline_bound(is_flagged ? entry.get_deadline() : entry.get_next_deadline());
      }
    }
  }
  return is_indexed && entry_count == entry_count_ && marked_count == marked_count_;
}

}  // namespace slotkv
