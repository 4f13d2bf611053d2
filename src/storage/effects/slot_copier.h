#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "storage/effects/copy_pacer.h"
#include "storage/effects/value_encoder.h"
#include "storage/keyspace.h"
#include "util/byte_buffer.h"

namespace slotkv {

// Copies a changing keyspace incrementally, for checkpoints, snapshots, migrations and backups.
//
// The copier is one sequence of effects: those that recreate the keys at its cursor, interleaved
// with the later effects on what the receiver has. Whenever is_caught_up, a receiver that applied
// every chunk in order holds exactly the source's present state. That state may be speculative, so
// it counts only once the source's last log entry commits.
//
// No write makes it copy a value twice: the progress of a value follows it through renames and
// publications. The output is therefore linear in the data plus the effects since the start.
//
// Construct and read it only while the open batch is empty. Must not outlive the Keyspace.
class SlotCopier {
 public:
  // Copies the whole replicated state, for Keyspace::apply_effects on an empty keyspace.
  SlotCopier(Keyspace& keyspace, size_t max_backlog_bytes);
  // Copies the served keys of `slots`, for Keyspace::stage_effects.
  SlotCopier(Keyspace& keyspace, SlotSet slots, size_t max_backlog_bytes);
  SlotCopier(const SlotCopier&) = delete;
  SlotCopier& operator=(const SlotCopier&) = delete;
  ~SlotCopier();

  // Appends whole effects: the backlog first, then keys at the cursor. They exceed `target_bytes`
  // by at most one effect, or by a few times the size of one key.
  void read_chunk(size_t target_bytes, ByteBuffer& chunk);
  // The receiver of `slots` keeps a value that was renamed out of them under an alias, because it
  // may return. This appends the deletion of those values. Requires is_caught_up.
  void delete_aliases(ByteBuffer& chunk);
  // Adds an effect that the source has not executed, after all that it has.
  void append_effect(const Effect& effect) { encode_effect(effect, backlog_); }

  // For a copier of `slots`, this becomes false again when a key is renamed into them.
  bool has_copied_all_keys() const {
    return phase_ == Phase::kFinished && partial_values_.empty() && !is_broken();
  }
  // Forwarded effects that were not read yet.
  size_t get_backlog_bytes() const { return backlog_.size(); }
  bool is_caught_up() const { return has_copied_all_keys() && get_backlog_bytes() == 0; }
  // What the next chunk should have in addition to the reader's own pace, to outrun the writes.
  size_t get_catch_up_bytes() const;
  CopyPacer& get_pacer() { return pacer_; }
  const CopyPacer& get_pacer() const { return pacer_; }

  // A broken copier must be discarded: the keyspace was rolled back or cleared, a streamed slot has
  // left or received published keys, the backlog exceeded `max_backlog_bytes`, or the format
  // version cannot express a value.
  bool is_broken() const { return !status_; }
  // The reason why it is broken.
  const Status& get_status() const { return status_; }

 private:
  friend class CopierRegistry;

  // A copier of `slots` has only kKeys and kFinished.
  enum class Phase : uint8_t { kSlotStatuses, kKeys, kRecords, kFinished };

  // What the receiver has of one value.
  struct ValueProgress {
    LargeValueEncoder encoder;
    std::string alias;  // Its key on the receiver, if the real one is outside the streamed slots.

    std::string_view get_receiver_key(std::string_view key) const {
      return alias.empty() ? key : alias;
    }
  };
  using ProgressMap = std::map<std::tuple<TableId, std::string>, ValueProgress, std::less<>>;

  struct TablePiece {
    TableId table_id;
    uint64_t end_position = 0;
    std::vector<const Entry*> entries;
  };

  bool is_streamed(Slot slot) const { return !slots_ || slots_->contains(slot); }
  bool has_passed_key(const SlotKey& key) const;
  ValueProgress make_progress(ValueType type) const {
    return {LargeValueEncoder(keyspace_.get_hasher(), type)};
  }

  // Reading, in slot_copier.cpp.
  void read_backlog(size_t target_bytes, ByteBuffer& chunk);
  void seek_slot(size_t first_index);
  void copy_slot_status(ByteBuffer& chunk);
  void copy_next_keys(size_t target_bytes, ByteBuffer& chunk);
  void copy_entry(TableId table_id, const Entry& entry, ByteBuffer& chunk);
  void copy_partial_value(size_t target_bytes, ByteBuffer& chunk);
  void copy_next_record(ByteBuffer& chunk);

  // Forwarding, in slot_copier_forwarding.cpp. Apart from prepare_publication these never read the
  // keyspace, which may already reflect later effects.
  void begin_batch(size_t effect_bytes);
  void forward_effect(const Effect& effect, const std::optional<SlotKey>& key);
  void forward_key_effect(const Effect& effect, const SlotKey& key);
  void forward_deletion(StagingId staging_id, const SlotKey& key);
  void forward_rename(const Effect& effect, const SlotKey& source);
  // Returns nothing if the receiver has nothing of the value.
  std::optional<ValueProgress> take_progress(StagingId staging_id, const SlotKey& key);
  void store_progress(StagingId staging_id, const SlotKey& key, ValueProgress progress);
  void prepare_publication(const Effect& effect);
  void forward_to_slot_receiver(const Effect& effect);
  void forward_to_state_receiver(const Effect& effect);
  void move_progress(TableId source_id, TableId destination_id);
  // Forgets the progress of the values in the tables that satisfy `is_dropped`.
  void drop_progress(const std::function<bool(TableId)>& is_dropped);
  void mark_broken(std::string reason);

  Keyspace& keyspace_;
  std::optional<SlotSet> slots_;  // Absent for a copier of the whole state.
  size_t max_backlog_bytes_;
  ByteBuffer backlog_;
  size_t burst_bytes_ = 0;  // Of large batches since the backlog was empty. Raises its limit.
  CopyPacer pacer_;
  Status status_;

  // The cursor. It passes through all tables of a slot together, so that the receiver has the same
  // range of each and can repeat a publication.
  Phase phase_ = Phase::kSlotStatuses;
  Slot slot_;
  uint64_t position_ = 0;
  std::string next_record_name_;

  // The exceptions to the rule that the receiver has exactly the keys that the cursor has passed.
  ProgressMap partial_values_;  // Passed keys that it does not have whole yet.
  ProgressMap moved_values_;    // Other keys, to which a value that it has was renamed.
  uint64_t alias_count_ = 0;
  // A value was renamed into `slots_`, so writes to any slot may become work for this copier.
  bool has_foreign_values_ = false;
};

}  // namespace slotkv
