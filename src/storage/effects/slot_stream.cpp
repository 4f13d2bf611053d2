#include "storage/effects/slot_stream.h"

namespace slotkv {

SlotStream::SlotStream(Keyspace& keyspace, size_t max_backlog_bytes)
    : keyspace_(keyspace), max_backlog_bytes_(max_backlog_bytes) {
  SLOTKV_CHECK(keyspace.get_open_effects().empty());
  keyspace.streams_.push_back(this);
}

SlotStream::SlotStream(Keyspace& keyspace, SlotSet slots, size_t max_backlog_bytes)
    : SlotStream(keyspace, max_backlog_bytes) {
  slots_ = std::move(slots);
  seek_slot(0);
}

SlotStream::~SlotStream() { std::erase(keyspace_.streams_, this); }

void SlotStream::read_chunk(size_t target_bytes, ByteBuffer& chunk) {
  SLOTKV_CHECK(keyspace_.get_open_effects().empty());
  const size_t old_size = chunk.size();
  read_backlog(target_bytes, chunk);
  while (!is_broken_ && !has_copied_all_keys() && chunk.size() - old_size < target_bytes) {
    const size_t remaining_bytes = target_bytes - (chunk.size() - old_size);
    if (!partial_values_.empty()) {
      copy_partial_value(remaining_bytes, chunk);
    } else if (phase_ == Phase::kSlotStatus) {
      copy_slot_status(chunk);
    } else if (phase_ == Phase::kRecords) {
      copy_next_record(chunk);
    } else {
      copy_next_keys(remaining_bytes, chunk);
    }
  }
}

// Leaves a backlog only after appending at least `target_bytes`, so no copied key overtakes it.
void SlotStream::read_backlog(size_t target_bytes, ByteBuffer& chunk) {
  size_t byte_count = backlog_.size();
  if (byte_count > target_bytes) {
    ByteReader reader(backlog_.get_view());
    Effect effect;
    for (byte_count = 0; byte_count < target_bytes;
         byte_count = backlog_.size() - reader.get_remaining().size()) {
      SLOTKV_CHECK(decode_effect(reader, effect));
    }
  }
  chunk.append(backlog_.get_view().substr(0, byte_count));
  backlog_.consume_front(byte_count);
}

void SlotStream::seek_slot(size_t first_index) {
  if (slots_) {
    const auto range =
        std::ranges::lower_bound(slots_->ranges, first_index, {},
                                 [](SlotRange other) -> size_t { return other.last.value; });
    first_index = range == slots_->ranges.end() ? kSlotCount
                                                : std::max<size_t>(first_index, range->first.value);
  }
  if (first_index == kSlotCount) {
    phase_ = slots_ ? Phase::kFinished : Phase::kRecords;
    return;
  }
  phase_ = slots_ ? Phase::kKeys : Phase::kSlotStatus;
  table_id_ = {make_slot(first_index)};
  position_ = 0;
}

void SlotStream::copy_slot_status(ByteBuffer& chunk) {
  const SlotStatus& status = keyspace_.get_slot_status(table_id_.slot);
  if (status != SlotStatus{}) {
    encode_effect({.kind = EffectKind::kSetSlotStatus, .slot = table_id_.slot, .status = status},
                  chunk);
  }
  phase_ = Phase::kKeys;
}

void SlotStream::copy_next_keys(size_t target_bytes, ByteBuffer& chunk) {
  const TableStore& tables = keyspace_.state_.tables;
  const EntryTable* table = tables.find_table(table_id_);
  if (table == nullptr || position_ == kEndTablePosition) {
    if (const auto next_id = slots_ ? std::nullopt : tables.find_next_staged_table(table_id_)) {
      table_id_ = *next_id;
      position_ = 0;
    } else {
      seek_slot(table_id_.slot.value + 1);
    }
    return;
  }
  entries_.clear();
  position_ = table->scan_entries(position_, target_bytes / table->get_mean_entry_bytes() + 1,
                                  MarkedEntries::kInclude, entries_);
  for (const Entry* entry : entries_) {
    if (entry->is_large()) {
      partial_values_.emplace(std::tuple(table_id_, std::string(entry->get_key())),
                              LargeValueEncoder(keyspace_.get_hasher(), entry->get_type()));
    } else {
      encode_effect(make_inline_entry_effect(*entry, entry->get_key(), table_id_.staging_id),
                    chunk);
    }
  }
}

void SlotStream::copy_partial_value(size_t target_bytes, ByteBuffer& chunk) {
  const auto& [id, key] = partial_values_.begin()->first;
  LargeValueEncoder& encoder = partial_values_.begin()->second;
  const Entry* entry =
      keyspace_.state_.tables.find_entry(id.staging_id, keyspace_.get_hasher().make_key(key));
  if (entry != nullptr) {
    encoder.encode_piece(*entry, key, id.staging_id, target_bytes, chunk);
  }
  if (entry == nullptr || encoder.is_finished()) {
    partial_values_.erase(partial_values_.begin());
  }
}

void SlotStream::copy_next_record(ByteBuffer& chunk) {
  const auto record = keyspace_.get_records().lower_bound(next_record_name_);
  if (record == keyspace_.get_records().end()) {
    phase_ = Phase::kFinished;
    return;
  }
  encode_effect({.kind = EffectKind::kSetRecord, .name = record->first, .value = record->second},
                chunk);
  next_record_name_ = record->first + '\0';
}

void SlotStream::forward_effect(const Effect& effect, const std::optional<SlotKey>& key) {
  if (is_broken_) {
    return;
  }
  if (effect.kind == EffectKind::kRenameKey) {
    forward_rename(effect, *key);
  } else if (key) {
    forward_key_effect(effect, *key);
  } else if (slots_) {
    forward_to_slot_receiver(effect);
  } else {
    forward_to_state_receiver(effect);
  }
  if (backlog_.size() > max_backlog_bytes_) {
    mark_broken();
  }
}

bool SlotStream::has_passed_key(StagingId staging_id, const SlotKey& key) const {
  const Slot slot = key.get_slot();
  if (!has_reached_slot(slot) || (slots_ && (staging_id || !slots_->contains(slot)))) {
    return false;
  }
  return !is_copying_slot(slot) || std::pair(staging_id, get_table_position(key.get_hash())) <
                                       std::pair(table_id_.staging_id, position_);
}

SlotStream::PartialValueMap::iterator SlotStream::find_partial_value(StagingId staging_id,
                                                                     const SlotKey& key) {
  return partial_values_.find(std::tuple(TableId{key.get_slot(), staging_id}, key.get_name()));
}

void SlotStream::forward_key_effect(const Effect& effect, const SlotKey& key) {
  if (!has_passed_key(effect.staging_id, key)) {
    return;
  }
  const auto partial_value = find_partial_value(effect.staging_id, key);
  if (partial_value == partial_values_.end()) {
    encode_effect(effect, backlog_);
    return;
  }
  partial_value->second.forward_effect(effect, backlog_);
  if (partial_value->second.is_finished()) {
    partial_values_.erase(partial_value);
  }
}

// Unless the receiver can repeat the rename, it deletes both keys and gets the destination again.
void SlotStream::forward_rename(const Effect& effect, const SlotKey& source) {
  const StagingId staging_id = effect.staging_id;
  const SlotKey destination = keyspace_.get_hasher().make_key(effect.name);
  const auto forward_deletion = [&](const SlotKey& key) {
    forward_key_effect(
        {.kind = EffectKind::kDeleteKey, .staging_id = staging_id, .key = key.get_name()}, key);
  };
  forward_deletion(destination);
  if (!has_passed_key(staging_id, destination)) {
    forward_deletion(source);
  } else if (has_passed_key(staging_id, source) &&
             find_partial_value(staging_id, source) == partial_values_.end()) {
    encode_effect(effect, backlog_);
  } else {
    forward_deletion(source);
    partial_values_.emplace(
        std::tuple(TableId{destination.get_slot(), staging_id}, std::string(effect.name)),
        LargeValueEncoder(keyspace_.get_hasher(), effect.type));
  }
}

void SlotStream::forward_to_slot_receiver(const Effect& effect) {
  switch (effect.kind) {
    case EffectKind::kDeleteAllKeys:
      forward_to_state_receiver(effect);
      break;
    case EffectKind::kSetSlotStatus:
      if (!can_hold_keys(effect.status.state) && slots_->contains(effect.slot)) {
        mark_broken();
      }
      break;
    case EffectKind::kPublishStagedSlot:
    case EffectKind::kDropSlotTables:
      if (has_reached_slot(effect.slot) && slots_->contains(effect.slot)) {
        mark_broken();
      }
      break;
    default:
      break;
  }
}

// The receiver holds a subset of each table, so it can repeat any effect that only drops tables.
void SlotStream::forward_to_state_receiver(const Effect& effect) {
  switch (effect.kind) {
    case EffectKind::kSetRecord:
    case EffectKind::kDeleteRecord:
      if (phase_ == Phase::kFinished || effect.name < next_record_name_) {
        encode_effect(effect, backlog_);
      }
      break;
    case EffectKind::kDeleteAllKeys:
      forward_drop(effect, [](TableId id) { return !id.staging_id; });
      break;
    case EffectKind::kDropStaging:
      forward_drop(effect, [&](TableId id) { return id.staging_id == effect.staging_id; });
      break;
    default:
      if (has_reached_slot(effect.slot)) {
        forward_slot_effect(effect);
      }
  }
}

void SlotStream::forward_slot_effect(const Effect& effect) {
  const auto is_in_slot = [&](TableId id) { return id.slot == effect.slot; };
  if (effect.kind == EffectKind::kSetSlotStatus) {
    forward_drop(effect, [&](TableId id) {
      return id == TableId{effect.slot} && !can_hold_keys(effect.status.state);
    });
  } else if (effect.kind == EffectKind::kDropStagedSlot) {
    forward_drop(effect, [&](TableId id) { return id == TableId{effect.slot, effect.staging_id}; });
  } else if (effect.kind == EffectKind::kDropSlotTables) {
    forward_drop(effect, is_in_slot);
  } else if (is_copying_slot(effect.slot)) {
    // A publication needs both of its tables whole, so the current slot starts again.
    forward_drop({.kind = EffectKind::kDropSlotTables, .slot = effect.slot}, is_in_slot);
    table_id_ = {effect.slot};
    position_ = 0;
  } else if (std::ranges::any_of(partial_values_, is_in_slot, get_partial_table_id)) {
    mark_broken();  // A rename has left one of the two tables incomplete.
  } else {
    encode_effect(effect, backlog_);
  }
}

void SlotStream::forward_drop(const Effect& effect,
                              const std::function<bool(TableId)>& is_dropped) {
  encode_effect(effect, backlog_);
  std::erase_if(partial_values_,
                [&](const auto& value) { return is_dropped(get_partial_table_id(value)); });
}

void SlotStream::mark_broken() {
  is_broken_ = true;
  backlog_ = {};
}

}  // namespace slotkv
