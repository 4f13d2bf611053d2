#include "storage/allocator/compactor.h"

#include <algorithm>

#include "storage/collections/large_collection.h"

namespace slotkv {
namespace {

// A pass pauses while the undo log holds this much for relocations.
constexpr uint64_t kMaxRelocationBytes = 8 * kMiB;
// A tree node has up to 2 KiB.
constexpr size_t kStepsPerNode = 4;

}  // namespace

bool Compactor::compact_tables(uint64_t threshold_bytes, size_t max_step_count) {
  const SlabAllocator& allocator = context_.allocator;
  if (!table_id_) {
    if (allocator.get_free_block_bytes() < threshold_bytes) [[likely]] {
      return false;
    }
    initial_free_block_bytes_ = allocator.get_free_block_bytes();
    table_id_.emplace();
  }
  if (undo_log_.get_relocation_bytes() > kMaxRelocationBytes) {
    return false;
  }
  remaining_step_count_ = max_step_count;
  undo_log_.record_relocations([this] {
    while (table_id_ && has_steps()) {
      advance_pass();
    }
  });
  return table_id_ || allocator.get_free_block_bytes() < initial_free_block_bytes_;
}

void Compactor::advance_pass() {
  EntryTable* table = tables_.compact_table(*table_id_);
  if (table != nullptr && position_ < kEndTablePosition) {
    return compact_next_keys(*table);
  }
  consume_steps(1);
  position_ = min_collection_hash_ = 0;
  const size_t next_slot_index = table_id_->slot.value + 1;
  table_id_ = tables_.find_next_staged_table(*table_id_);
  if (!table_id_ && next_slot_index < kSlotCount) {
    table_id_ = TableId{make_slot(next_slot_index)};
  }
}

// Undo records hold the addresses of entries and elements, so an original stays allocated until
// they are confirmed. No record holds the address of any other block that is still linked.
template <typename Function>
Entry& Compactor::compact_entry(const Entry& entry, const Function& relink) {
  auto* result = const_cast<Entry*>(&entry);
  if (context_.allocator.should_relocate(&entry, entry.get_size())) {
    const StagingId origin = table_id_->staging_id;
    result = Entry::create_copy(context_, entry);
    Entry* original = relink(result);
    original->release_value();
    undo_log_.record_action([&undo_log = undo_log_, relink, origin, original, copy = result] {
      if (copy->is_large()) {
        original->share_value(*copy);
      }
      SLOTKV_CHECK(relink(original) == copy);
      copy->release_value();
      undo_log.discard_object(origin, copy);
    });
    undo_log_.retire_object(origin, original);
  }
  if (result->is_large() && result->get_type() == ValueType::kString) {
    result->compact_large_value(context_.allocator);
  }
  return *result;
}

void Compactor::compact_next_keys(EntryTable& table) {
  const auto relink = [this, id = *table_id_](Entry* entry) {
    return tables_.exchange_entry(id, entry->get_key(),
                                  context_.hasher.hash_bytes(entry->get_key()), entry);
  };
  entries_.clear();
  table.compact_index(position_);
  position_ = table.scan_entries(position_, SIZE_MAX, MarkedEntries::kInclude, entries_);
  const size_t key_count = entries_.size();
  std::vector<std::pair<uint64_t, Entry*>> collections;  // With the hashes of their keys.
  for (const Entry* scanned_entry : entries_) {
    Entry& entry = compact_entry(*scanned_entry, relink);
    if (entry.is_large() && entry.get_type() != ValueType::kString) {
      collections.emplace_back(context_.hasher.hash_bytes(entry.get_key()), &entry);
    }
  }
  std::ranges::sort(collections);
  for (const auto& [hash, entry] : collections) {
    if (hash >= min_collection_hash_ && !compact_collection(*entry)) {
      min_collection_hash_ = hash;
      position_ = get_table_position(hash);
      return;
    }
  }
  consume_steps(1 + key_count);  // Last, so that each call advances an interrupted collection.
}

bool Compactor::compact_collection(Entry& entry) {
  CollectionCursor cursor;
  if (interrupted_collection_.address == &entry.get_large_collection()) {
    cursor = std::exchange(interrupted_collection_, {});
  }
  entry.compact_large_value(context_.allocator);
  LargeCollection& collection = entry.get_large_collection();
  cursor.address = &collection;
  const auto relink = [&entry](Entry* element) {
    return entry.get_large_collection().relink_element(element);
  };
  while (has_steps()) {
    if (cursor.table_position < kEndTablePosition) {
      entries_.clear();
      collection.compact_index(cursor.table_position);
      cursor.table_position = collection.get_table().scan_entries(
          cursor.table_position, remaining_step_count_, MarkedEntries::kInclude, entries_);
      for (const Entry* element : entries_) {
        compact_entry(*element, relink);
      }
      consume_steps(1 + entries_.size());
    } else if (cursor.node_index < collection.count_ordered_elements()) {
      cursor.node_index = collection.compact_nodes(cursor.node_index);
      consume_steps(kStepsPerNode);
    } else {
      return true;
    }
  }
  interrupted_collection_ = cursor;
  return false;
}

}  // namespace slotkv
