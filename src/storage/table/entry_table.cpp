#include "storage/table/entry_table.h"

#include <algorithm>

namespace slotkv {
namespace {

// Bounds the directory at 32 MiB. Segments of this depth grow instead of splitting.
constexpr unsigned kMaxDepth = 20;
// Sibling segments merge at half of the size at which a segment splits.
constexpr size_t kMaxMergedEntryCount = 400;

constexpr uint64_t get_segment_width(unsigned depth) { return kEndTablePosition >> depth; }

constexpr uint64_t get_first_position(uint64_t position, unsigned depth) {
  return position & ~(get_segment_width(depth) - 1);
}

// A checkpoint or snapshot inserts in the order of positions, so a full segment has all `items` at
// its start, in one long probe sequence. Returns a low estimate of its final size then, and
// otherwise zero.
size_t estimate_final_count(std::span<const RehashItem> items, unsigned depth) {
  constexpr size_t kMinSampleCount = 24;
  constexpr size_t kMaxCount = 700;  // Fits one segment.
  uint64_t end_offset = 0;
  for (const RehashItem& item : items) {
    const uint64_t position = get_table_position(item.hash);
    end_offset = std::max(end_offset, (position << depth) % kEndTablePosition + 1);
    if (end_offset > kEndTablePosition / 2) {
      return 0;
    }
  }
  return items.size() < kMinSampleCount
             ? 0
             : std::min(kMaxCount, items.size() * kEndTablePosition / end_offset * 3 / 4);
}

}  // namespace

EntryTable::EntryTable(StorageContext& context)
    : only_segment_(context.bucket_pool, 0, 0), context_(context) {
  counters_.memory_bytes = sizeof(EntryTable) + only_segment_.get_memory_bytes();
}

EntryTable::EntryTable(EntryTable&& other) noexcept
    : depth_(std::exchange(other.depth_, 0)),
      has_due_fields_(other.has_due_fields_),
      only_segment_(other.context_.bucket_pool, other.only_segment_),
      counters_(other.counters_),
      marked_count_(other.marked_count_),
      deadline_bound_(other.deadline_bound_),
      context_(other.context_) {
  if (depth_ > 0) {
    directory_ = std::exchange(other.directory_, &other.only_segment_);
  }
}

EntryTable::~EntryTable() {
  for (TableSegment& segment : get_directory().subspan(drained_segment_count_)) {
    segment.free_buckets(context_.bucket_pool);
  }
  if (depth_ > 0) {
    context_.allocator.free_block(directory_, get_directory().size_bytes());
  }
}

void EntryTable::reserve_entries(size_t count) {
  if (depth_ == 0 && TableSegment::should_split(count)) {
    rebuild_segment(0, count);
  }
}

Entry* EntryTable::put_entry(Entry* entry, uint64_t hash) {
  counters_ += measure_entry(*entry);
  const DeadlineBound bound = make_deadline_bound(entry->get_next_deadline());
  deadline_bound_ = std::min(deadline_bound_, bound);
  const uint64_t position = get_table_position(hash);
  TableSegment* segment = &get_segment(position);
  const TableSegment::Cell cell = segment->find_cell(entry->get_key(), hash);
  if (cell.bucket == nullptr) {
    if (segment->is_full()) [[unlikely]] {
      rebuild_segment(position);
      segment = &get_segment(position);
    }
    segment->insert_entry(entry, hash, bound);
    return nullptr;
  }
  Entry* old_entry = cell.bucket->get_entry(cell.index);
  counters_ -= measure_entry(*old_entry);
  marked_count_ -= cell.bucket->is_marked(cell.index) ? 1 : 0;
  segment->replace_entry(cell, entry, hash, bound);
  return old_entry;
}

Entry* EntryTable::erase_entry(std::string_view key, uint64_t hash) {
  TableSegment& segment = get_segment(get_table_position(hash));
  const TableSegment::Cell cell = segment.find_cell(key, hash);
  if (cell.bucket == nullptr) {
    return nullptr;
  }
  Entry* old_entry = cell.bucket->get_entry(cell.index);
  counters_ -= measure_entry(*old_entry);
  marked_count_ -= cell.bucket->is_marked(cell.index) ? 1 : 0;
  segment.erase_entry(cell, hash);
  if (segment.is_sparse() && count_entries() > 0) [[unlikely]] {
    rebuild_segment(get_table_position(hash));
  }
  return old_entry;
}

// Resizes the segment at `position` to fit its entries, merging or splitting it as needed.
void EntryTable::rebuild_segment(uint64_t position, size_t reserved_count) {
  std::vector<RehashItem> items;
  const unsigned old_depth = get_segment(position).get_depth();
  const bool is_growing = get_segment(position).is_full();
  extract_items(get_segment(position), items);
  unsigned depth = old_depth;
  for (; depth > 0; --depth) {
    TableSegment& sibling = get_segment(position ^ get_segment_width(depth));
    if (sibling.get_depth() != depth ||
        items.size() + sibling.count_entries() > kMaxMergedEntryCount) {
      break;
    }
    extract_items(sibling, items);
  }
  for (RehashItem& item : items) {
    item.hash = context_.hasher.hash_bytes(item.entry->get_key());
  }
  build_segments(get_first_position(position, depth), depth, items,
                 std::max(reserved_count, is_growing ? estimate_final_count(items, depth) : 0));

  const auto has_full_depth = [this](const TableSegment& segment) {
    return segment.get_depth() == depth_;
  };
  if (depth < old_depth && old_depth == depth_) {
    while (std::ranges::none_of(get_directory(), has_full_depth)) {
      resize_directory(depth_ - 1);
    }
  }
}

void EntryTable::extract_items(TableSegment& segment, std::vector<RehashItem>& items) {
  segment.prefetch_rebuild(context_.bucket_pool);
  items.reserve(items.size() + segment.count_entries());
  for (const TableBucket& bucket : segment.get_buckets()) {
    for (const unsigned cell : bucket.get_used_cells()) {
      RehashItem& item = items.emplace_back();
      item.entry = bucket.get_entry(cell);
      item.is_marked = bucket.is_marked(cell);
      prefetch_entry_key(item.entry);
    }
  }
  counters_.memory_bytes -= segment.get_memory_bytes();
  segment.free_buckets(context_.bucket_pool);
}

void EntryTable::build_segments(uint64_t first_position, unsigned depth,
                                std::span<RehashItem> items, size_t reserved_count) {
  const size_t entry_count = std::max(items.size(), reserved_count);
  if (depth < kMaxDepth && TableSegment::should_split(entry_count)) {
    const uint64_t middle_position = first_position + get_segment_width(depth + 1);
    const auto middle = std::partition(items.begin(), items.end(), [&](const RehashItem& item) {
      return get_table_position(item.hash) < middle_position;
    });
    build_segments(first_position, depth + 1, {items.begin(), middle}, reserved_count / 2);
    build_segments(middle_position, depth + 1, {middle, items.end()}, reserved_count / 2);
    return;
  }
  if (depth > depth_) {
    resize_directory(depth);
  }
  TableSegment* segment = &directory_[first_position >> (32 - depth_)];
  new (segment) TableSegment(context_.bucket_pool, depth, entry_count);
  for (size_t index = 1; index < size_t{1} << (depth_ - depth); ++index) {
    new (segment + index) TableSegment(depth);
  }
  counters_.memory_bytes += segment->get_memory_bytes();
  segment->fill_buckets(items);
  deadline_bound_ = std::min(deadline_bound_, segment->get_deadline_bound());  // Of due fields.
}

size_t EntryTable::get_directory_bytes() const {
  return depth_ == 0 ? 0 : SlabAllocator::get_block_bytes(get_directory().size_bytes());
}

void EntryTable::resize_directory(unsigned new_depth) {
  const std::span<TableSegment> old_directory = get_directory();
  const unsigned old_depth = depth_;
  counters_.memory_bytes -= get_directory_bytes();
  depth_ = new_depth;
  directory_ = new_depth == 0 ? &only_segment_
                              : static_cast<TableSegment*>(context_.allocator.allocate_block(
                                    sizeof(TableSegment) << new_depth));
  counters_.memory_bytes += get_directory_bytes();
  for (size_t index = 0; index < get_directory().size(); ++index) {
    const uint64_t position = index * get_segment_width(new_depth);
    TableSegment& source = old_directory[position >> (32 - old_depth)];
    if (position == get_first_position(position, old_depth)) {
      new (&directory_[index]) TableSegment(context_.bucket_pool, source);
    } else {
      new (&directory_[index]) TableSegment(source.get_depth());
    }
  }
  if (old_depth > 0) {
    context_.allocator.free_block(old_directory.data(), old_directory.size_bytes());
  }
}

void EntryTable::compact_index(uint64_t position) {
  if (depth_ > 0 && context_.allocator.should_relocate(directory_, get_directory().size_bytes())) {
    resize_directory(depth_);
  }
  get_segment(position).compact_buckets(context_.bucket_pool);
}

uint64_t EntryTable::scan_entries(uint64_t position, size_t count, MarkedEntries marked_entries,
                                  std::vector<const Entry*>& entries) const {
  const TableSegment& segment = get_segment(position);
  const uint64_t width = get_segment_width(segment.get_depth());
  const size_t entry_count = marked_entries == MarkedEntries::kSkip
                                 ? segment.count_unmarked_entries()
                                 : segment.count_entries();
  uint64_t end_position = get_first_position(position, segment.get_depth()) + width;
  if (entry_count == 0) {
    return end_position;
  }
  if (count < entry_count) {
    end_position = std::min(end_position, position + width * count / entry_count + 1);
  }
  const auto old_size = std::ssize(entries);
  segment.collect_candidates(position, end_position - 1, marked_entries, entries);
  if (end_position - position < width) {
    const auto is_out_of_range = [&](const Entry* entry) {
      const uint64_t actual = get_table_position(context_.hasher.hash_bytes(entry->get_key()));
      return actual < position || actual >= end_position;
    };
    entries.erase(std::remove_if(entries.begin() + old_size, entries.end(), is_out_of_range),
                  entries.end());
  }
  return end_position;
}

void EntryTable::visit_entries(const std::function<void(const Entry&)>& visitor) const {
  std::vector<const Entry*> entries;
  for (uint64_t position = 0; position < kEndTablePosition; entries.clear()) {
    position = scan_entries(position, SIZE_MAX, MarkedEntries::kInclude, entries);
    for (const Entry* entry : entries) {
      visitor(*entry);
    }
  }
}

void EntryTable::collect_expired_entries(UnixTime now, std::vector<const Entry*>& entries) const {
  std::vector<const Entry*> due_entries;
  collect_due_entries(now, due_entries);
  std::ranges::copy_if(due_entries, std::back_inserter(entries),
                       [now](const Entry* entry) { return entry->is_expired(now); });
}

void EntryTable::collect_due_entries(UnixTime now, std::vector<const Entry*>& entries) const {
  for (const TableSegment& segment : get_directory()) {
    if (!is_bound_due(segment.get_deadline_bound(), now) && segment.count_marked_entries() == 0) {
      continue;
    }
    for (const TableBucket& bucket : segment.get_buckets()) {
      for (const unsigned cell : is_bound_due(bucket.get_deadline_bound(), now)
                                     ? bucket.get_used_cells()
                                     : bucket.get_marked_cells()) {
        if (const Entry* entry = bucket.get_entry(cell); entry->get_next_deadline() <= now) {
          entries.push_back(entry);
        }
      }
    }
  }
}

const Entry* EntryTable::sample_unmarked_entry(Random& random) const {
  const TableSegment* segment = directory_;
  for (size_t rank = random.draw_below(count_unmarked_entries());
       rank >= segment->count_unmarked_entries(); ++segment) {
    rank -= segment->count_unmarked_entries();
  }
  return segment->sample_unmarked_entry(random);
}

bool EntryTable::drain_segment(std::vector<Entry*>& entries) {
  if (drained_segment_count_ == get_directory().size()) {
    return false;
  }
  TableSegment& segment = directory_[drained_segment_count_++];
  for (const TableBucket& bucket : segment.get_buckets()) {
    for (const unsigned cell : bucket.get_used_cells()) {
      prefetch_entry_key(entries.emplace_back(bucket.get_entry(cell)));
    }
  }
  segment.free_buckets(context_.bucket_pool);
  return true;
}

void EntryTable::prefetch_due_segments(UnixTime now, ExpiryLevel level) const {
  size_t remaining_count = 8;
  for (const TableSegment& segment : get_directory()) {
    if (is_bound_due(segment.get_deadline_bound(), now)) {
      segment.prefetch_due_group(now, level);
      if (--remaining_count == 0) {
        return;
      }
    }
  }
}

void EntryTable::mark_expired_entries(ExpiryMarkPass& pass) {
  DeadlineBound table_bound = kMaxDeadlineBound;
  for (TableSegment& segment : get_directory()) {
    if (is_bound_due(segment.get_deadline_bound(), pass.now) && pass.has_budget()) {
      marked_count_ -= segment.count_marked_entries();
      segment.mark_expired_entries(pass);
      marked_count_ += segment.count_marked_entries();
      has_due_fields_ |= segment.has_due_fields();
    }
    table_bound = std::min(table_bound, segment.get_deadline_bound());
  }
  deadline_bound_ = table_bound;
  ++pass.step_count;
}

void EntryTable::mark_entry(std::string_view key, uint64_t hash) {
  TableSegment& segment = get_segment(get_table_position(hash));
  segment.mark_cell(segment.find_cell(key, hash));
  ++marked_count_;
}

void EntryTable::clear_marks() {
  for (TableSegment& segment : get_directory()) {
    segment.clear_marks();
    deadline_bound_ = std::min(deadline_bound_, segment.get_deadline_bound());
  }
  marked_count_ = 0;
}

void EntryTable::collect_marked_entries(size_t max_size, std::vector<const Entry*>& entries) const {
  max_size = std::min(max_size, entries.size() + marked_count_);
  for (const TableSegment* segment = directory_; entries.size() < max_size; ++segment) {
    if (segment->count_marked_entries() > 0) {
      segment->collect_marked_entries(max_size, entries);
    }
  }
}

void EntryTable::collect_due_hashes(UnixTime now, size_t min_size,
                                    std::vector<const Entry*>& entries) {
  for (TableSegment& segment : get_directory()) {
    while (segment.has_due_fields()) {
      if (entries.size() >= min_size) {
        return;
      }
      const size_t old_size = entries.size();
      segment.collect_due_hashes(now, entries);
      min_size -= entries.size() == old_size ? 1 : 0;  // Bounds the work for outdated flags.
      deadline_bound_ = std::min(deadline_bound_, segment.get_deadline_bound());
    }
  }
  has_due_fields_ = false;
}

size_t EntryTable::measure_index_bytes() const {
  size_t byte_count = sizeof(EntryTable) + get_directory_bytes();
  for (const TableSegment& segment : get_directory()) {
    byte_count += segment.get_memory_bytes();
  }
  return byte_count;
}

KeyCounters EntryTable::compute_counters() const {
  KeyCounters counters{.memory_bytes = measure_index_bytes()};
  visit_entries([&](const Entry& entry) { counters += measure_entry(entry); });
  return counters;
}

bool EntryTable::is_consistent() const {
  size_t marked_count = 0;
  bool is_indexed = true;
  for (const TableSegment& segment : get_directory()) {
    marked_count += segment.count_marked_entries();
    is_indexed &= segment.is_consistent() && deadline_bound_ <= segment.get_deadline_bound() &&
                  (has_due_fields_ || !segment.has_due_fields());
  }
  visit_entries([&](const Entry& entry) {
    is_indexed &=
        find_entry(entry.get_key(), context_.hasher.hash_bytes(entry.get_key())) == &entry;
  });
  return is_indexed && compute_counters() == counters_ && marked_count == marked_count_;
}

}  // namespace slotkv
