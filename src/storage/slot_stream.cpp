#include "storage/slot_stream.h"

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
  while (!is_broken_ && phase_ != Phase::kFinished && chunk.size() - old_size < target_bytes) {
    const size_t remaining_bytes = target_bytes - (chunk.size() - old_size);
    if (phase_ == Phase::kSlotStatus) {
      copy_slot_status(chunk);
    } else if (phase_ == Phase::kRecords) {
      copy_next_record(chunk);
    } else if (!partial_values_.empty()) {
      copy_partial_value(remaining_bytes, chunk);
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
  partial_values_.clear();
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
      partial_values_.emplace(entry->get_key(),
                              LargeValueEncoder(keyspace_.get_hasher(), entry->get_type()));
    } else {
      encode_inline_entry(*entry, entry->get_key(), table_id_.staging_id, chunk);
    }
  }
}

void SlotStream::copy_partial_value(size_t target_bytes, ByteBuffer& chunk) {
  auto& [key, encoder] = *partial_values_.begin();
  const Entry* entry = keyspace_.state_.tables.find_entry(table_id_.staging_id,
                                                          keyspace_.get_hasher().make_key(key));
  if (entry != nullptr) {
    encoder.encode_piece(*entry, key, table_id_.staging_id, target_bytes, chunk);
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
  if (key) {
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

void SlotStream::forward_key_effect(const Effect& effect, const SlotKey& key) {
  const TableId id{key.get_slot(), effect.staging_id};
  if (!has_reached_slot(id.slot) || (slots_ && (id.staging_id || !slots_->contains(id.slot)))) {
    return;
  }
  if (is_copying_slot(id.slot) && id >= table_id_) {
    if (id > table_id_ || get_table_position(key.get_hash()) >= position_) {
      return;
    }
    if (const auto partial = partial_values_.find(effect.key); partial != partial_values_.end()) {
      partial->second.forward_effect(effect, backlog_);
      if (partial->second.is_finished()) {
        partial_values_.erase(partial);
      }
      return;
    }
  }
  encode_effect(effect, backlog_);
}

void SlotStream::forward_to_slot_receiver(const Effect& effect) {
  switch (effect.kind) {
    case EffectKind::kDeleteAllKeys:
      forward_structural_effect(effect, /*drops_current_table=*/true);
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
  const bool is_same_staging = effect.staging_id == table_id_.staging_id;
  switch (effect.kind) {
    case EffectKind::kSetRecord:
    case EffectKind::kDeleteRecord:
      if (phase_ == Phase::kFinished || effect.name < next_record_name_) {
        encode_effect(effect, backlog_);
      }
      break;
    case EffectKind::kDeleteAllKeys:
    case EffectKind::kDropStaging:
      forward_structural_effect(effect, is_same_staging);
      break;
    case EffectKind::kSetSlotStatus:
      if (has_reached_slot(effect.slot)) {
        forward_structural_effect(effect, is_copying_slot(effect.slot) && is_same_staging &&
                                              !can_hold_keys(effect.status.state));
      }
      break;
    default:
      // A publication needs both of its tables whole, so the current slot starts again.
      if (is_copying_slot(effect.slot)) {
        forward_structural_effect({.kind = EffectKind::kDropSlotTables, .slot = effect.slot},
                                  /*drops_current_table=*/true);
        table_id_ = {effect.slot};
        position_ = 0;
      } else if (has_reached_slot(effect.slot)) {
        encode_effect(effect, backlog_);
      }
  }
}

void SlotStream::forward_structural_effect(const Effect& effect, bool drops_current_table) {
  encode_effect(effect, backlog_);
  if (drops_current_table) {
    partial_values_.clear();
  }
}

void SlotStream::mark_broken() {
  is_broken_ = true;
  backlog_ = {};
}

}  // namespace slotkv
