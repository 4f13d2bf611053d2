// The functions of Keyspace that serve cross-shard transactions.

#include "storage/effects/mutation.h"
#include "storage/effects/value_encoder.h"
#include "storage/keyspace.h"
#include "storage/transaction_table.h"
#include "util/serialization.h"

namespace slotkv {

void Keyspace::change_transactions(const TransactionChange& change) {
  constexpr size_t kMaxIdleCapacity = 64 * kKiB;
  encoded_change_.clear();
  append_value(encoded_change_, change, kFormatVersion1);
  execute_structural_effect(
      {.kind = EffectKind::kChangeTransactions, .value = encoded_change_.get_view()});
  if (const auto* append = std::get_if<OutboxAppend>(&change.record)) {
    state_.transactions->get_appended_peer_ids().push_back(append->participant_id);
  }
  if (encoded_change_.capacity() > kMaxIdleCapacity) {
    encoded_change_ = {};
  }
}

bool Keyspace::execute_effects(std::string_view effects) {
  const Savepoint savepoint = get_savepoint();
  const auto is_writable = [this](Slot slot) { return get_slot_state(slot) == SlotState::kStable; };
  const auto apply_effect = [&](const Effect& effect) {
    if (effect.is_notification()) {
      return apply_structural_effect(state_, effect) == MutationOutcome::kApplied;
    }
    const std::optional<SlotKey> key = effect.make_key(get_hasher());
    ++recent_write_count_;
    return key && !effect.staging_id && is_writable(key->get_slot()) &&
           (effect.kind != EffectKind::kRenameKey || is_writable(compute_slot(effect.name))) &&
           apply_key_effect(state_, effect, *key) != MutationOutcome::kInapplicable;
  };
  Effect effect;
  for (ByteReader reader(effects); !reader.is_at_end();) {
    const uint64_t old_allocated_bytes = get_allocated_bytes();
    if (!decode_effect(reader, effect) || !apply_effect(effect)) {
      roll_back_to(savepoint);
      return false;
    }
    free_garbage_above(old_allocated_bytes);
  }
  open_effects_.append(effects);
  return true;
}

bool Keyspace::export_key(const SlotKey& key, size_t max_output_bytes, ByteBuffer& output) const {
  const Entry* entry = state_.tables.find_entry({}, key);
  if (entry != nullptr && !entry->is_large()) {
    encode_effect(make_inline_entry_effect(*entry, key.get_name(), {}), output);
  } else {
    encode_effect({.kind = EffectKind::kDeleteKey, .key = key.get_name()}, output);
  }
  if (entry != nullptr && entry->is_large()) {
    constexpr size_t kPieceBytes = 64 * kKiB;
    for (LargeValueEncoder encoder(get_hasher(), entry->get_type());
         !encoder.is_finished() && output.size() <= max_output_bytes;) {
      encoder.encode_piece(*entry, key.get_name(), {}, kPieceBytes, output);
    }
  }
  return output.size() <= max_output_bytes;
}

bool Keyspace::is_locked(const Entry& entry) const {
  return state_.transactions->has_prepares() &&
         !state_.transactions->get_lock_holders(get_hasher().make_key(entry.get_key())).empty();
}

}  // namespace slotkv
