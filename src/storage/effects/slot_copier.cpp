#include "storage/effects/slot_copier.h"

#include "storage/transaction_table.h"

namespace slotkv {
namespace {

// The copier never carries the bytes of discarded strings, so only other keys repay their debt.
// They raise it to at most this value, which is 4 MiB above the limit at which writers wait.
constexpr uint64_t kMaxDiscardedStringDebtBytes = 20 * kMiB;

// An effect of a few bytes can create a large string, and the receiver of slots keeps a deleted
// value until its chunk commits. This estimates the memory of those that one chunk leaves behind.
class DiscardedStringCounter {
 public:
  bool is_at_limit() const { return discarded_bytes_ >= 4 * kMiB; }
  uint64_t get_discarded_bytes() const { return discarded_bytes_; }

  void record_effect(const Effect& effect) {
    if (effect.kind == EffectKind::kWriteStringRange && effect.index >= kKiB) {
      uint64_t& offset = max_offsets_[effect.key];
      offset = std::max(offset, effect.index);
    } else if (effect.kind == EffectKind::kDeleteAllKeys) {
      for (const auto& [key, offset] : std::exchange(max_offsets_, {})) {
        discarded_bytes_ += offset;
      }
    } else if (effect.kind == EffectKind::kRenameKey) {
      if (const auto node = max_offsets_.extract(effect.key)) {
        max_offsets_[effect.name] = node.mapped();
      }
    } else if (effect.has_trait(EffectSpec::kReplacesKey)) {
      if (const auto node = max_offsets_.extract(effect.key)) {
        discarded_bytes_ += node.mapped();
      }
    }
  }

 private:
  std::map<std::string_view, uint64_t> max_offsets_;
  uint64_t discarded_bytes_ = 0;
};

}  // namespace

SlotCopier::SlotCopier(Keyspace& keyspace, size_t max_backlog_bytes)
    : keyspace_(keyspace), max_backlog_bytes_(max_backlog_bytes) {
  SLOTKV_CHECK(keyspace.get_open_effects().empty());
  keyspace.copiers_.add_copier(*this);
}

SlotCopier::SlotCopier(Keyspace& keyspace, SlotSet slots, size_t max_backlog_bytes)
    : SlotCopier(keyspace, max_backlog_bytes) {
  slots_ = std::move(slots);
  seek_slot(0);
}

SlotCopier::~SlotCopier() { keyspace_.copiers_.remove_copier(*this); }

void SlotCopier::read_chunk(size_t target_bytes, ByteBuffer& chunk) {
  SLOTKV_CHECK(keyspace_.get_open_effects().empty());
  const size_t old_size = chunk.size();
  read_backlog(target_bytes, chunk);
  while (backlog_.empty() && !is_broken() && !has_copied_all_keys() &&
         chunk.size() - old_size < target_bytes) {
    const size_t remaining_bytes = target_bytes - (chunk.size() - old_size);
    if (!partial_values_.empty()) {
      copy_partial_value(remaining_bytes, chunk);
    } else if (phase_ == Phase::kSlotStatuses) {
      copy_slot_status(chunk);
    } else if (phase_ == Phase::kRecords) {
      copy_next_record(chunk);
    } else {
      copy_next_keys(remaining_bytes, chunk);
    }
  }
  pacer_.record_read(chunk.size() - old_size, is_caught_up());
}

size_t SlotCopier::get_catch_up_bytes() const {
  // Keys take far longer to encode than the backlog, and requests wait meanwhile.
  constexpr uint64_t kMaxExtraKeyBytes = kMiB;
  return backlog_.size() + std::min(pacer_.get_debt_since_read(), kMaxExtraKeyBytes);
}

void SlotCopier::delete_aliases(ByteBuffer& chunk) {
  SLOTKV_CHECK(is_caught_up());
  drop_progress([](TableId) { return true; });
  read_backlog(SIZE_MAX, chunk);
}

void SlotCopier::read_backlog(size_t target_bytes, ByteBuffer& chunk) {
  size_t byte_count = backlog_.size();
  if (byte_count > target_bytes || slots_) {
    ByteReader reader(backlog_.get_view());
    Effect effect;
    DiscardedStringCounter discarded_strings;
    for (byte_count = 0;
         byte_count < std::min(target_bytes, backlog_.size()) && !discarded_strings.is_at_limit();
         byte_count = backlog_.size() - reader.get_remaining().size()) {
      SLOTKV_CHECK(decode_effect(reader, effect));
      if (slots_) {
        discarded_strings.record_effect(effect);
      }
    }
    const uint64_t max_charged_bytes =
        subtract_saturating(kMaxDiscardedStringDebtBytes, pacer_.get_debt_bytes()) /
        CopyPacer::kDebtPerWrittenByte;
    pacer_.record_write(std::min(discarded_strings.get_discarded_bytes(), max_charged_bytes));
  }
  chunk.append(backlog_.get_view().substr(0, byte_count));
  backlog_.consume_front(byte_count);
  if (backlog_.empty() && std::exchange(burst_bytes_, 0) > 0) {
    backlog_ = {};
  }
}

void SlotCopier::seek_slot(size_t first_index) {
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
  phase_ = Phase::kKeys;
  slot_ = make_slot(first_index);
  position_ = 0;
}

// All statuses precede the keys, because a rename can move a copied value to any slot.
void SlotCopier::copy_slot_status(ByteBuffer& chunk) {
  const SlotStatus& status = keyspace_.get_slot_status(slot_);
  if (status != SlotStatus{}) {
    encode_effect({.kind = EffectKind::kSetSlotStatus, .slot = slot_, .status = status}, chunk);
  }
  if (slot_ == kAllSlots.last) {
    seek_slot(0);
  } else {
    slot_ = make_slot(slot_.value + 1);
  }
}

void SlotCopier::copy_next_keys(size_t target_bytes, ByteBuffer& chunk) {
  const TableStore& tables = keyspace_.state_.tables;
  std::vector<TablePiece> pieces;
  for (std::optional id = TableId{slot_}; id;
       id = slots_ ? std::nullopt : tables.find_next_staged_table(*id)) {
    if (tables.find_table(*id) != nullptr) {
      pieces.push_back({*id});
    }
  }
  uint64_t end_position = kEndTablePosition;
  for (TablePiece& piece : pieces) {
    piece.end_position =
        scan_table_piece(*tables.find_table(piece.table_id), keyspace_.get_hasher(), position_,
                         target_bytes / pieces.size(), piece.entries);
    end_position = std::min(end_position, piece.end_position);
  }
  for (TablePiece& piece : pieces) {
    if (piece.end_position > end_position) {
      truncate_table_piece(keyspace_.get_hasher(), end_position, piece.entries);
    }
    for (const Entry* entry : piece.entries) {
      copy_entry(piece.table_id, *entry, chunk);
    }
  }
  position_ = end_position;
  if (position_ == kEndTablePosition) {
    seek_slot(slot_.value + 1);
  }
}

void SlotCopier::copy_entry(TableId table_id, const Entry& entry, ByteBuffer& chunk) {
  if (const auto moved_value = moved_values_.find(std::tuple(table_id, entry.get_key()));
      moved_value != moved_values_.end()) {
    ProgressMap::node_type node = moved_values_.extract(moved_value);
    if (!node.mapped().encoder.is_finished()) {
      partial_values_.insert(std::move(node));
    }
  } else if (entry.is_large()) {
    partial_values_.emplace(std::tuple(table_id, std::string(entry.get_key())),
                            make_progress(entry.get_type()));
  } else {
    encode_effect(make_inline_entry_effect(entry, entry.get_key(), table_id.staging_id), chunk);
  }
}

void SlotCopier::copy_partial_value(size_t target_bytes, ByteBuffer& chunk) {
  const auto& [id, key] = partial_values_.begin()->first;
  LargeValueEncoder& encoder = partial_values_.begin()->second.encoder;
  const Entry* entry =
      keyspace_.state_.tables.find_entry(id.staging_id, keyspace_.get_hasher().make_key(key));
  if (entry != nullptr) {
    encoder.encode_piece(*entry, key, id.staging_id, target_bytes, chunk);
  }
  if (entry == nullptr || encoder.is_finished()) {
    partial_values_.erase(partial_values_.begin());
  }
}

void SlotCopier::copy_next_record(ByteBuffer& chunk) {
  const auto record = keyspace_.get_records().lower_bound(next_record_name_);
  if (record == keyspace_.get_records().end()) {
    // The transactions change too fast for a cursor, and their size is bounded.
    phase_ = Phase::kFinished;
    keyspace_.get_transactions().encode_state(backlog_);
    burst_bytes_ += backlog_.size();
    return read_backlog(/*target_bytes=*/1, chunk);
  }
  encode_effect({.kind = EffectKind::kSetRecord, .name = record->first, .value = record->second},
                chunk);
  next_record_name_ = record->first + '\0';
}

}  // namespace slotkv
