#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "storage/effects/value_encoder.h"
#include "storage/keyspace.h"
#include "util/byte_buffer.h"

namespace slotkv {

// Copies a changing keyspace incrementally. Serves checkpoints, replica catch-up and migration.
//
// The stream is one sequence of effects: those that recreate the keys at its cursor, interleaved
// with the later effects on keys that the cursor has passed. Whenever is_caught_up, a receiver that
// applied every chunk in order holds exactly the source's present state. That state may be
// speculative, so it counts only once the source's last log entry commits.
//
// Construct and read it only while the open batch is empty. Must not outlive the Keyspace.
class SlotStream {
 public:
  // Streams the whole replicated state, for Keyspace::apply_effects on an empty keyspace.
  SlotStream(Keyspace& keyspace, size_t max_backlog_bytes);
  // Streams the served keys of `slots`, for Keyspace::stage_effects.
  SlotStream(Keyspace& keyspace, SlotSet slots, size_t max_backlog_bytes);
  SlotStream(const SlotStream&) = delete;
  SlotStream& operator=(const SlotStream&) = delete;
  ~SlotStream();

  // Appends about `target_bytes` of whole effects: the backlog first, then keys at the cursor.
  void read_chunk(size_t target_bytes, ByteBuffer& chunk);

  // Can become false again when a key is renamed into the copied part.
  bool has_copied_all_keys() const {
    return phase_ == Phase::kFinished && partial_values_.empty() && !is_broken_;
  }
  // Forwarded effects that were not read yet.
  size_t get_backlog_bytes() const { return backlog_.size(); }
  bool is_caught_up() const { return has_copied_all_keys() && get_backlog_bytes() == 0; }

  // A broken stream must be discarded: the keyspace was rolled back or cleared, a streamed slot has
  // left or received published keys, or the backlog exceeded `max_backlog_bytes`.
  bool is_broken() const { return is_broken_; }

 private:
  friend class Keyspace;

  // The first two repeat for each slot. A stream of `slots` has only kKeys and kFinished.
  enum class Phase : uint8_t { kSlotStatus, kKeys, kRecords, kFinished };

  using PartialValueMap =
      std::map<std::tuple<TableId, std::string>, LargeValueEncoder, std::less<>>;

  static TableId get_partial_table_id(const PartialValueMap::value_type& value) {
    return std::get<TableId>(value.first);
  }

  bool is_copying_slot(Slot slot) const { return phase_ == Phase::kKeys && slot == table_id_.slot; }
  bool has_reached_slot(Slot slot) const {
    return phase_ > Phase::kKeys || slot < table_id_.slot || is_copying_slot(slot);
  }
  bool has_passed_key(StagingId staging_id, const SlotKey& key) const;
  PartialValueMap::iterator find_partial_value(StagingId staging_id, const SlotKey& key);

  void read_backlog(size_t target_bytes, ByteBuffer& chunk);
  void seek_slot(size_t first_index);
  void copy_slot_status(ByteBuffer& chunk);
  void copy_next_keys(size_t target_bytes, ByteBuffer& chunk);
  void copy_partial_value(size_t target_bytes, ByteBuffer& chunk);
  void copy_next_record(ByteBuffer& chunk);

  // These read only the cursor, since the keyspace may already reflect later effects.
  void forward_effect(const Effect& effect, const std::optional<SlotKey>& key);
  void forward_key_effect(const Effect& effect, const SlotKey& key);
  void forward_rename(const Effect& effect, const SlotKey& source);
  void forward_to_slot_receiver(const Effect& effect);
  void forward_to_state_receiver(const Effect& effect);
  void forward_slot_effect(const Effect& effect);
  // Forwards an `effect` that drops the tables whose IDs satisfy `is_dropped`.
  void forward_drop(const Effect& effect, const std::function<bool(TableId)>& is_dropped);
  void mark_broken();

  Keyspace& keyspace_;
  std::optional<SlotSet> slots_;  // Absent for a stream of the whole state.
  size_t max_backlog_bytes_;
  ByteBuffer backlog_;
  bool is_broken_ = false;

  // The cursor.
  Phase phase_ = Phase::kSlotStatus;
  TableId table_id_;
  uint64_t position_ = 0;
  PartialValueMap partial_values_;  // Passed keys that the receiver does not have whole yet.
  std::string next_record_name_;

  std::vector<const Entry*> entries_;  // Kept for its capacity.
};

}  // namespace slotkv
