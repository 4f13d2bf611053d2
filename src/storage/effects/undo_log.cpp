#include "storage/effects/undo_log.h"

#include "storage/collections/item_tree.h"
#include "util/check.h"

namespace slotkv {
namespace {

constexpr size_t kMaxSpareBatchCount = 16;
constexpr size_t kMaxSpareBatchCapacity = 8192;
constexpr size_t kMaxStepsPerConfirmation = 8192;

}  // namespace

void UndoLog::record_exchange(TableId id, uint64_t hash, Entry* old_entry, Entry* new_entry) {
  if (!is_recording_) {
    release_object(id.staging_id, old_entry);
    return;
  }
  if (old_entry != nullptr) {
    get_dropped_data(id.staging_id).retained_bytes += old_entry->get_memory_bytes();
  }
  open_batch_.emplace_back(std::in_place_type<EntryExchange>, id, hash, old_entry, new_entry);
}

void UndoLog::record_relocations(const std::function<void()>& relocate) {
  SLOTKV_CHECK(open_batch_.empty() && is_recording_);
  const uint64_t old_bytes = get_undo_bytes();
  is_recording_ = !sealed_batches_.empty();
  relocate();
  if (std::exchange(is_recording_, true)) {
    SealedBatch& newest = sealed_batches_.back();
    newest.relocation_bytes += get_undo_bytes() - old_bytes;
    relocation_bytes_ += get_undo_bytes() - old_bytes;
    sealed_record_count_ += open_batch_.size();
    std::ranges::move(open_batch_, std::back_inserter(newest.records));
    open_batch_.clear();
  }
}

void UndoLog::retire_index(StagingId origin, EntryTable* table) {
  if (!is_recording_) {
    return context_.allocator.destroy_object(table);
  }
  const RetiredIndex record{origin, table, table->measure_index_bytes()};
  get_dropped_data(origin).retained_bytes += record.byte_count;
  open_batch_.emplace_back(record);
}

void UndoLog::undo_record(const RetiredIndex& record) {
  get_dropped_data(record.origin).retained_bytes -= record.byte_count;
}

void UndoLog::confirm_record(const RetiredIndex& record) {
  get_dropped_data(record.origin).retained_bytes -= record.byte_count;
  context_.allocator.destroy_object(record.table);
}

void UndoLog::release_object(StagingId origin, Entry* entry) {
  if (entry == nullptr) {
    return;
  }
  if (entry->is_large()) {
    discard_object(origin, entry);
  } else {
    Entry::destroy_entry(context_, entry);
  }
}

void UndoLog::undo_record(const EntryExchange& record) {
  if (record.old_entry != nullptr) {
    get_dropped_data(record.id.staging_id).retained_bytes -= record.old_entry->get_memory_bytes();
  }
  const Entry& entry = record.old_entry != nullptr ? *record.old_entry : *record.new_entry;
  Entry* new_entry =
      tables_.exchange_entry(record.id, entry.get_key(), record.hash, record.old_entry);
  SLOTKV_CHECK(new_entry == record.new_entry);
  release_object(record.id.staging_id, new_entry);
}

template <typename Object>
void UndoLog::undo_record(const RetiredObject<Object>& record) {
  get_dropped_data(record.origin).retained_bytes -= record.object->get_memory_bytes();
}

void UndoLog::confirm_record(const EntryExchange& record) {
  if (record.old_entry != nullptr) {
    get_dropped_data(record.id.staging_id).retained_bytes -= record.old_entry->get_memory_bytes();
    release_object(record.id.staging_id, record.old_entry);
  }
}

template <typename Object>
void UndoLog::confirm_record(const RetiredObject<Object>& record) {
  get_dropped_data(record.origin).retained_bytes -= record.object->get_memory_bytes();
  release_object(record.origin, record.object);
}

void UndoLog::roll_back_open_batch(size_t record_count) {
  SLOTKV_CHECK(record_count <= open_batch_.size());
  for (; open_batch_.size() > record_count; open_batch_.pop_back()) {
    std::visit([this](const auto& record) { this->undo_record(record); }, open_batch_.back());
  }
}

void UndoLog::seal_batch() {
  Batch& batch = sealed_batches_.emplace_back().records;
  if (open_batch_.empty()) {
    return;
  }
  batch.swap(open_batch_);
  sealed_record_count_ += batch.size();
  if (!spare_batches_.empty()) {
    open_batch_.swap(spare_batches_.back());
    spare_batches_.pop_back();
  }
}

void UndoLog::confirm_oldest_batch() {
  SLOTKV_CHECK(!sealed_batches_.empty());
  Batch& batch = sealed_batches_.front().records;
  sealed_record_count_ -= batch.size();
  relocation_bytes_ -= sealed_batches_.front().relocation_bytes;
  constexpr size_t kPrefetchDistance = 16;
  for (size_t index = 0; index < batch.size(); ++index) {
    const Record& upcoming = batch[std::min(index + kPrefetchDistance, batch.size() - 1)];
    const auto* exchange = std::get_if<EntryExchange>(&upcoming);
    if (exchange != nullptr && exchange->old_entry != nullptr) {
      prefetch_line(exchange->old_entry);
      SlabAllocator::prefetch_slab_header(exchange->old_entry);
    }
    std::visit([this](const auto& record) { this->confirm_record(record); }, batch[index]);
  }
  // Freeing keeps pace with writing, however rarely maintenance runs.
  free_garbage(std::min(batch.size(), kMaxStepsPerConfirmation));
  if (!batch.empty() && batch.capacity() <= kMaxSpareBatchCapacity &&
      spare_batches_.size() < kMaxSpareBatchCount) {
    batch.clear();
    spare_batches_.push_back(std::move(batch));
  }
  sealed_batches_.pop_front();
}

void UndoLog::roll_back_batches() {
  roll_back_open_batch(0);
  for (; !sealed_batches_.empty(); sealed_batches_.pop_back()) {
    open_batch_.swap(sealed_batches_.back().records);
    roll_back_open_batch(0);
  }
  sealed_record_count_ = relocation_bytes_ = 0;
}

bool UndoLog::free_garbage(size_t max_step_count) {
  // Staged garbage goes first, because it occupies the import budget.
  for (GarbageQueue* garbage : {&staged_.garbage, &served_.garbage}) {
    if (garbage->get_memory_bytes() > 0) {
      max_step_count -= std::min(max_step_count, garbage->free_garbage(max_step_count));
    }
  }
  return get_garbage_bytes() > 0;
}

}  // namespace slotkv
