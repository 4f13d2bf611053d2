#include "storage/allocator/compactor.h"

#include "storage/collections/large_string.h"

namespace slotkv {
namespace {

// A pass pauses while this much removed data, relocated entries included, waits to be freed.
constexpr uint64_t kMaxDroppedBytes = 8 * kMiB;
// A pass during which fragmentation changed by less has met neither movable keys nor deletions.
constexpr uint64_t kMinProgressBytes = 4 * kMiB;

}  // namespace

bool Compactor::compact_entries(uint64_t threshold_bytes, size_t max_step_count) {
  const uint64_t fragmented_bytes = context_.allocator.get_free_block_bytes();
  unmovable_bytes_ = std::min(unmovable_bytes_, fragmented_bytes);
  if (undo_log_.get_dropped_served_bytes() > kMaxDroppedBytes) {
    return false;
  }
  if (slot_index_ == kSlotCount) {
    if (fragmented_bytes - unmovable_bytes_ < threshold_bytes) [[likely]] {
      return false;
    }
    min_fragmented_bytes_ = max_fragmented_bytes_ = fragmented_bytes;
    slot_index_ = 0;
  }
  min_fragmented_bytes_ = std::min(min_fragmented_bytes_, fragmented_bytes);
  max_fragmented_bytes_ = std::max(max_fragmented_bytes_, fragmented_bytes);
  for (size_t step_count = 0; slot_index_ < kSlotCount && step_count < max_step_count;
       ++step_count) {
    const TableId id{make_slot(slot_index_)};
    EntryTable* table = tables_.find_table(id);
    if (table != nullptr && position_ < kEndTablePosition) {
      step_count += compact_next_segment(id, *table);
    } else {
      ++slot_index_;
      position_ = 0;
    }
  }
  if (slot_index_ == kSlotCount &&
      max_fragmented_bytes_ - min_fragmented_bytes_ < kMinProgressBytes) {
    unmovable_bytes_ = std::min(min_fragmented_bytes_, context_.allocator.get_free_block_bytes());
  }
  return true;
}

size_t Compactor::compact_next_segment(TableId id, EntryTable& table) {
  entries_.clear();
  table.compact_buckets(position_);
  position_ = table.scan_entries(position_, SIZE_MAX, MarkedEntries::kInclude, entries_);
  for (const Entry* entry : entries_) {
    if (!entry->is_large() && context_.allocator.should_relocate(entry, entry->get_size())) {
      Entry* copy = Entry::create_inline(context_, entry->get_type(), entry->get_key(),
                                         entry->get_payload(), entry->get_deadline());
      const uint64_t hash = context_.hasher.hash_bytes(copy->get_key());
      Entry* original = tables_.exchange_entry(id, copy->get_key(), hash, copy);
      undo_log_.record_relocation(id, hash, original, copy);
    } else if (entry->is_large() && entry->get_type() == ValueType::kString) {
      const uint64_t hash = context_.hasher.hash_bytes(entry->get_key());
      table.find_entry(entry->get_key(), hash)->get_large_string().compact_buffer();
    }
  }
  return entries_.size();
}

}  // namespace slotkv
