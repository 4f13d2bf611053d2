#pragma once

#include <deque>
#include <functional>
#include <variant>
#include <vector>

#include "storage/allocator/garbage_queue.h"
#include "storage/table/table_store.h"

namespace slotkv {

// The undo records of the open and the sealed batches, and the data that mutations have removed.
// Removed data is kept, never copied: undoing a record relinks it and confirming one frees it.
// Records are undone in reverse order, so each sees the same entry addresses as its mutation did.
//
// While recording is off, each mutation counts as confirmed at once.
class UndoLog {
 public:
  UndoLog(StorageContext& context, TableStore& tables)
      : context_(context), tables_(tables), served_(context), staged_(context) {}

  void set_recording(bool is_recording) { is_recording_ = is_recording; }

  // Records that `new_entry` replaced `old_entry`. One of them may be null.
  void record_exchange(TableId id, uint64_t hash, Entry* old_entry, Entry* new_entry);
  // Calls `relocate`, which moves entries while the open batch is empty. Unconfirmed records may
  // refer to the originals, so its records are undone and confirmed with the newest of them.
  void record_relocations(const std::function<void()>& relocate);
  // Records any other mutation, which calling `undo` reverts. `owned_bytes` is the memory that
  // `undo` holds outside its own object.
  template <typename Function>
  void record_action(Function&& undo, size_t owned_bytes = 0) {
    if (is_recording_) {
      const size_t byte_count = sizeof(undo) + owned_bytes;
      action_bytes_ += byte_count;
      open_batch_.emplace_back(Action{std::forward<Function>(undo), byte_count});
    }
  }
  // Takes an Entry, EntryTable or ItemNode that was removed from `origin`. A rollback leaves it to
  // the mutation's action to relink it.
  template <typename Object>
  void retire_object(StagingId origin, Object* object) {
    if (is_recording_) {
      get_dropped_data(origin).retained_bytes += object->get_memory_bytes();
      open_batch_.emplace_back(RetiredObject<Object>{origin, object});
    } else {
      release_object(origin, object);
    }
  }
  // Like retire_object, for a table whose entries now belong to other tables.
  void retire_index(StagingId origin, EntryTable* table);
  // Takes an object that no rollback needs.
  template <typename Object>
  void discard_object(StagingId origin, Object* object) {
    get_dropped_data(origin).garbage.push_garbage(object);
  }

  size_t count_open_records() const { return open_batch_.size(); }
  size_t count_sealed_batches() const { return sealed_batches_.size(); }
  void roll_back_open_batch(size_t record_count);
  void seal_batch();
  void confirm_oldest_batch();
  void roll_back_batches();

  uint64_t get_dropped_served_bytes() const { return served_.get_memory_bytes(); }
  uint64_t get_dropped_staged_bytes() const { return staged_.get_memory_bytes(); }
  uint64_t get_garbage_bytes() const {
    return served_.garbage.get_memory_bytes() + staged_.garbage.get_memory_bytes();
  }
  // The memory of the records themselves, which is not from the SlabAllocator.
  uint64_t get_record_bytes() const {
    return (sealed_record_count_ + open_batch_.size()) * sizeof(Record) + action_bytes_;
  }
  // The records, and the removed data that they hold.
  uint64_t get_undo_bytes() const {
    return get_record_bytes() + served_.retained_bytes + staged_.retained_bytes;
  }
  uint64_t get_retained_staged_bytes() const { return staged_.retained_bytes; }
  // The part of get_undo_bytes that record_relocations has added.
  uint64_t get_relocation_bytes() const { return relocation_bytes_; }
  // Returns whether garbage remains.
  bool free_garbage(size_t max_step_count);

 private:
  struct EntryExchange {
    TableId id;
    uint64_t hash;
    Entry* old_entry;
    Entry* new_entry;
  };
  struct Action {
    std::function<void()> undo;
    size_t byte_count;
  };
  template <typename Object>
  struct RetiredObject {
    StagingId origin;
    Object* object;
  };
  struct RetiredIndex {
    StagingId origin;
    EntryTable* table;
    size_t byte_count;
  };
  using Record = std::variant<EntryExchange, Action, RetiredObject<Entry>,
                              RetiredObject<EntryTable>, RetiredObject<ItemNode>, RetiredIndex>;
  using Batch = std::vector<Record>;
  struct SealedBatch {
    Batch records;
    uint64_t relocation_bytes = 0;
  };

  struct DroppedData {
    explicit DroppedData(StorageContext& context) : garbage(context) {}
    uint64_t get_memory_bytes() const { return retained_bytes + garbage.get_memory_bytes(); }

    uint64_t retained_bytes = 0;  // Held by undo records.
    GarbageQueue garbage;
  };

  DroppedData& get_dropped_data(StagingId origin) {
    return origin && !is_retained(origin) ? staged_ : served_;
  }
  // Like discard_object, but frees an inline entry at once, while it is still in the cache.
  void release_object(StagingId origin, Entry* entry);
  template <typename Object>
  void release_object(StagingId origin, Object* object) {
    discard_object(origin, object);
  }

  void undo_record(const EntryExchange& record);
  void undo_record(const RetiredIndex& record);
  void undo_record(const Action& action) {
    action.undo();
    action_bytes_ -= action.byte_count;
  }
  template <typename Object>
  void undo_record(const RetiredObject<Object>& record);

  void confirm_record(const EntryExchange& record);
  void confirm_record(const RetiredIndex& record);
  void confirm_record(const Action& action) { action_bytes_ -= action.byte_count; }
  template <typename Object>
  void confirm_record(const RetiredObject<Object>& record);

  StorageContext& context_;
  TableStore& tables_;
  bool is_recording_ = true;
  Batch open_batch_;
  std::deque<SealedBatch> sealed_batches_;
  size_t sealed_record_count_ = 0;
  uint64_t action_bytes_ = 0;
  uint64_t relocation_bytes_ = 0;
  std::vector<Batch> spare_batches_;  // Empty, kept for their capacity.
  DroppedData served_;
  DroppedData staged_;
};

}  // namespace slotkv
