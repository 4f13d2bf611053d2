// The functions of SlotCopier that translate the source's effects for the receiver.

#include <set>

#include "storage/effects/slot_copier.h"
#include "util/slot_tags.h"

namespace slotkv {
namespace {

std::tuple<TableId, std::string_view> make_progress_key(StagingId staging_id, const SlotKey& key) {
  return {TableId{key.get_slot(), staging_id}, key.get_name()};
}

}  // namespace

bool SlotCopier::has_passed_key(const SlotKey& key) const {
  if (phase_ == Phase::kSlotStatuses || !is_streamed(key.get_slot())) {
    return false;
  }
  return phase_ > Phase::kKeys || std::pair(key.get_slot(), get_table_position(key.get_hash())) <
                                      std::pair(slot_, position_);
}

// Backpressure acts only after a batch, and one command can write more than max_backlog_bytes_.
void SlotCopier::begin_batch(size_t effect_bytes) {
  constexpr size_t kMinBurstBytes = 4 * kMiB;
  pacer_.record_effects(effect_bytes);
  if (effect_bytes >= kMinBurstBytes) {
    burst_bytes_ = std::min(burst_bytes_ + effect_bytes, kMaxUnitEffectBytes);
  }
}

void SlotCopier::forward_effect(const Effect& effect, const std::optional<SlotKey>& key) {
  constexpr size_t kTypicalHeaderBytes = 4;
  if (is_broken() || (slots_ && key && effect.staging_id)) {
    return;
  }
  const size_t old_backlog_bytes = backlog_.size();
  if (effect.kind == EffectKind::kRenameKey) {
    forward_rename(effect, *key);
  } else if (key) {
    forward_key_effect(effect, *key);
  } else if (slots_) {
    forward_to_slot_receiver(effect);
  } else {
    forward_to_state_receiver(effect);
  }
  if (is_broken()) {
    return;
  }
  if (backlog_.size() > max_backlog_bytes_ && backlog_.size() - max_backlog_bytes_ > burst_bytes_) {
    mark_broken(
        format_text("it was read too slowly for the write rate: backlog_bytes={} exceeds {}",
                    backlog_.size(), max_backlog_bytes_ + burst_bytes_));
  } else if (backlog_.size() > old_backlog_bytes) {
    pacer_.record_write(backlog_.size() - old_backlog_bytes);
  } else if (key && !has_copied_all_keys() &&
             (has_foreign_values_ || is_streamed(key->get_slot()))) {
    pacer_.record_write(kTypicalHeaderBytes + effect.key.size() + effect.name.size() +
                        effect.value.size());
  }
}

void SlotCopier::forward_key_effect(const Effect& effect, const SlotKey& key) {
  const bool is_passed = has_passed_key(key);
  ProgressMap& values = is_passed ? partial_values_ : moved_values_;
  const auto value = values.find(make_progress_key(effect.staging_id, key));
  if (value == values.end()) {
    if (is_passed) {
      encode_effect(effect, backlog_);
    }
    return;
  }
  ValueProgress& progress = value->second;
  Effect receiver_effect = effect;
  receiver_effect.key = progress.get_receiver_key(effect.key);
  progress.encoder.forward_effect(receiver_effect, backlog_);
  if (is_passed ? progress.encoder.is_finished() : effect.kind == EffectKind::kDeleteKey) {
    values.erase(value);
  }
}

void SlotCopier::forward_deletion(StagingId staging_id, const SlotKey& key) {
  forward_key_effect(
      {.kind = EffectKind::kDeleteKey, .staging_id = staging_id, .key = key.get_name()}, key);
}

void SlotCopier::forward_rename(const Effect& effect, const SlotKey& source) {
  const SlotKey destination = keyspace_.get_hasher().make_key(effect.name);
  forward_deletion(effect.staging_id, destination);
  std::optional<ValueProgress> progress = take_progress(effect.staging_id, source);
  if (!progress) {
    has_foreign_values_ |= !is_streamed(source.get_slot()) && is_streamed(destination.get_slot());
    if (has_passed_key(destination)) {
      store_progress(effect.staging_id, destination, make_progress(effect.type));
    }
    return;
  }
  ValueProgress moved_progress{progress->encoder};
  if (!is_streamed(destination.get_slot())) {
    // The hash seed is secret, so no client can name this key.
    moved_progress.alias =
        format_text("{{{}}}{:016x}:{}", get_slot_hash_tag(slots_->ranges.front().first),
                    keyspace_.get_hasher().hash_bytes("alias"), ++alias_count_);
  }
  Effect receiver_effect = effect;
  receiver_effect.key = progress->get_receiver_key(effect.key);
  receiver_effect.name = moved_progress.get_receiver_key(effect.name);
  progress->encoder.forward_rename(receiver_effect, backlog_);
  store_progress(effect.staging_id, destination, std::move(moved_progress));
}

std::optional<SlotCopier::ValueProgress> SlotCopier::take_progress(StagingId staging_id,
                                                                   const SlotKey& key) {
  const bool is_passed = has_passed_key(key);
  ProgressMap& values = is_passed ? partial_values_ : moved_values_;
  ValueProgress progress = make_progress({});
  if (const auto value = values.find(make_progress_key(staging_id, key)); value != values.end()) {
    progress = std::move(values.extract(value).mapped());
  } else if (is_passed) {
    progress.encoder.mark_finished();
  }
  return progress.encoder.has_started() ? std::optional(std::move(progress)) : std::nullopt;
}

void SlotCopier::store_progress(StagingId staging_id, const SlotKey& key, ValueProgress progress) {
  const bool is_passed = has_passed_key(key);
  if (!is_passed || !progress.encoder.is_finished()) {
    (is_passed ? partial_values_ : moved_values_)
        .emplace(make_progress_key(staging_id, key), std::move(progress));
  }
}

// The receiver repeats the publication. For a name of which it may lack a value or a deadline, it
// could choose the other one, so it first deletes the value that loses here.
void SlotCopier::prepare_publication(const Effect& effect) {
  if (slots_ || is_broken()) {
    return;
  }
  std::set<std::string> names;
  for (const ProgressMap* values : {&partial_values_, &moved_values_}) {
    for (auto value = values->lower_bound(std::tuple(TableId{effect.slot}, std::string_view()));
         value != values->end() && std::get<TableId>(value->first).slot == effect.slot; ++value) {
      names.insert(std::get<std::string>(value->first));
    }
  }
  for (const std::string& name : names) {
    const SlotKey key = keyspace_.get_hasher().make_key(name);
    const Entry* served = keyspace_.state_.tables.find_entry({}, key);
    if (keyspace_.state_.tables.find_entry(effect.staging_id, key) == nullptr ||
        (served != nullptr && !replaces_served_key(effect.policy, *served, effect.time))) {
      forward_deletion(effect.staging_id, key);
      continue;
    }
    forward_deletion({}, key);
    if (std::optional<ValueProgress> progress = take_progress(effect.staging_id, key)) {
      store_progress({}, key, *std::move(progress));
    } else if (has_passed_key(key)) {
      const Entry* staged = keyspace_.state_.tables.find_entry(effect.staging_id, key);
      store_progress({}, key, make_progress(staged->get_type()));
    }
  }
}

void SlotCopier::forward_to_slot_receiver(const Effect& effect) {
  const bool replaces_slot =
      effect.kind == EffectKind::kPublishStagedSlot || effect.kind == EffectKind::kDropSlotTables ||
      (effect.kind == EffectKind::kRetainSlot && effect.index == 0) ||
      (effect.kind == EffectKind::kSetSlotStatus && !can_hold_keys(effect.status.state));
  if (effect.kind == EffectKind::kDeleteAllKeys) {
    forward_to_state_receiver(effect);
  } else if (replaces_slot && is_streamed(effect.slot)) {
    mark_broken(format_text("the keys of slot {} were dropped or replaced", effect.slot.value));
  } else if (replaces_slot) {
    drop_progress([&](TableId id) { return id.slot == effect.slot; });
  }
}

// The receiver holds a subset of each table, so it can repeat any effect that only drops or moves
// tables.
void SlotCopier::forward_to_state_receiver(const Effect& effect) {
  bool is_forwarded = phase_ > Phase::kSlotStatuses;
  switch (effect.kind) {
    case EffectKind::kSetRecord:
    case EffectKind::kDeleteRecord:
      is_forwarded = phase_ == Phase::kFinished || effect.name < next_record_name_;
      break;
    case EffectKind::kChangeTransactions:
      is_forwarded = phase_ == Phase::kFinished;
      break;
    case EffectKind::kSetSlotStatus:
      is_forwarded |= effect.slot < slot_;
      if (!can_hold_keys(effect.status.state)) {
        drop_progress([&](TableId id) { return id == TableId{effect.slot}; });
      }
      break;
    case EffectKind::kRetainSlot:
      move_progress({effect.slot, StagingId{effect.index}}, {effect.slot, effect.staging_id});
      break;
    case EffectKind::kDeleteAllKeys:
      drop_progress([](TableId id) { return !id.staging_id; });
      break;
    case EffectKind::kDropStaging:
      drop_progress([&](TableId id) { return id.staging_id == effect.staging_id; });
      break;
    case EffectKind::kDropStagedSlot:
      drop_progress([&](TableId id) { return id == TableId{effect.slot, effect.staging_id}; });
      break;
    case EffectKind::kDropSlotTables:
      drop_progress([&](TableId id) { return id.slot == effect.slot; });
      break;
    default:
      break;
  }
  if (is_forwarded) {
    encode_effect(effect, backlog_);
  }
}

void SlotCopier::move_progress(TableId source_id, TableId destination_id) {
  for (ProgressMap* values : {&partial_values_, &moved_values_}) {
    const std::tuple first_key(source_id, std::string_view());
    for (auto value = values->lower_bound(first_key);
         value != values->end() && std::get<TableId>(value->first) == source_id;
         value = values->lower_bound(first_key)) {
      ProgressMap::node_type node = values->extract(value);
      std::get<TableId>(node.key()) = destination_id;
      values->insert(std::move(node));
    }
  }
}

void SlotCopier::drop_progress(const std::function<bool(TableId)>& is_dropped) {
  for (ProgressMap* values : {&partial_values_, &moved_values_}) {
    std::erase_if(*values, [&](const ProgressMap::value_type& value) {
      const bool is_erased = is_dropped(std::get<TableId>(value.first));
      if (is_erased && !value.second.alias.empty()) {
        encode_effect({.kind = EffectKind::kDeleteKey, .key = value.second.alias}, backlog_);
      }
      return is_erased;
    });
  }
}

void SlotCopier::mark_broken(std::string reason) {
  if (status_) {
    status_ = Error{std::move(reason)};
  }
  backlog_ = {};
}

}  // namespace slotkv
