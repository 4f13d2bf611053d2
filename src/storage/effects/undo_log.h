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
  // Records that an equal `copy` replaced `original`, outside any batch. Unconfirmed records may
  // refer to `original`, so the relocation is undone and confirmed with the newest of them.
  void record_relocation(TableId id, uint64_t hash, Entry* original, Entry* copy);
  // Records any other mutation, which calling `undo` reverts.
  template <typename Function>
  void record_action(Function&& undo) {
    if (is_recording_) {
      open_batch_.emplace_back(std::in_place_type<Action>, std::forward<Function>(undo));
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
      discard_object(origin, object);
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
  // Returns whether garbage remains.
  bool free_garbage(size_t max_step_count);

 private:
  struct EntryExchange {
    TableId id;
    uint64_t hash;
    Entry* old_entry;
    Entry* new_entry;
  };
  using Action = std::function<void()>;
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

  struct DroppedData {
    explicit DroppedData(StorageContext& context) : garbage(context) {}
    uint64_t get_memory_bytes() const { return retained_bytes + garbage.get_memory_bytes(); }

    uint64_t retained_bytes = 0;  // Held by undo records.
    GarbageQueue garbage;
  };

  DroppedData& get_dropped_data(StagingId origin) { return origin ? staged_ : served_; }
  void release_entry(StagingId origin, Entry* entry);

  void undo_record(const EntryExchange& record);
  void undo_record(const RetiredIndex& record);
  static void undo_record(const Action& undo) { undo(); }
  template <typename Object>
  void undo_record(const RetiredObject<Object>& record);

  void confirm_record(const EntryExchange& record);
  void confirm_record(const RetiredIndex& record);
  static void confirm_record(const Action& /*undo*/) {}
  template <typename Object>
  void confirm_record(const RetiredObject<Object>& record);

  StorageContext& context_;
  TableStore& tables_;
  bool is_recording_ = true;
  Batch open_batch_;
  std::deque<Batch> sealed_batches_;
  std::vector<Batch> spare_batches_;  // Empty, kept for their capacity.
  DroppedData served_;
  DroppedData staged_;
};

}  // namespace slotkv
