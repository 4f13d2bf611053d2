// The functions of Keyspace that apply encoded effects.

#include <boost/container/static_vector.hpp>

#include "storage/effects/mutation.h"
#include "storage/keyspace.h"

namespace slotkv {
namespace {

// About as many cache misses as a core can have in flight.
constexpr size_t kWindowSize = 32;
static_assert(kWindowSize <= kMaxElementRunLength);
constexpr size_t kMaxCompactionStepCount = 65'536;  // For one call of apply_effects.

struct DecodedEffect {
  Effect effect;
  std::optional<SlotKey> key;
  bool is_continuation = false;  // Follows the previous effect of its window in an ElementRun.
};

// Returns whether `effect` can follow `previous` in an ElementRun.
bool continues_run(const Effect& previous, const Effect& effect) {
  const bool has_next_element =
      effect.kind == EffectKind::kSetElement || effect.kind == EffectKind::kDeleteElement ||
      (effect.kind == EffectKind::kInsertListItem && effect.index == previous.index + 1);
  return has_next_element && effect.kind == previous.kind && effect.type == previous.type &&
         effect.staging_id == previous.staging_id && effect.key == previous.key;
}

// Applies the first effect of `window` and those that form a run with it. Returns their number, or
// zero if one is inapplicable.
size_t apply_leading_effects(KeyspaceState& state, std::span<const DecodedEffect> window) {
  const auto& [effect, key, is_continuation] = window.front();
  size_t count = 1;
  while (count < window.size() && window[count].is_continuation) {
    ++count;
  }
  if (count == 1 || !key) [[likely]] {
    const MutationOutcome outcome =
        key ? apply_key_effect(state, effect, *key) : apply_structural_effect(state, effect);
    return outcome == MutationOutcome::kInapplicable ? 0 : 1;
  }
  boost::container::static_vector<CollectionElement, kWindowSize> elements;
  for (const DecodedEffect& decoded : window.first(count)) {
    elements.push_back({decoded.effect.name, decoded.effect.value});
  }
  return apply_element_run(state, {effect, {elements.data(), count}}, *key) ? count : 0;
}

// Calls `apply_window` with each run of up to kWindowSize effects, until it fails.
template <typename Function>
Status decode_in_windows(std::string_view effects, const KeyHasher& hasher,
                         const Function& apply_window) {
  boost::container::static_vector<DecodedEffect, kWindowSize> window;
  for (ByteReader reader(effects); !reader.is_at_end(); window.clear()) {
    while (window.size() < kWindowSize && !reader.is_at_end()) {
      const size_t offset = effects.size() - reader.get_remaining().size();
      // Value initialization would first clear the element, with a slow string instruction.
      window.resize(window.size() + 1, boost::container::default_init);
      auto& [effect, key, is_continuation] = window.back();
      if (!decode_effect(reader, effect)) {
        return make_error("malformed effect at offset {} of {} bytes", offset, effects.size());
      }
      is_continuation = window.size() > 1 && continues_run(window.end()[-2].effect, effect);
      key = is_continuation ? window.end()[-2].key : effect.make_key(hasher);
    }
    SLOTKV_RETURN_IF_ERROR(apply_window(std::span(window.data(), window.size())));
  }
  return {};
}

Error make_inapplicable_error(const Effect& effect) {
  return make_error("effect of kind {} does not apply to the present state of {}",
                    static_cast<int>(effect.kind),
                    effect.has_key() ? format_text("key '{}'", sanitize_text(effect.key))
                                     : format_text("slot {}", effect.slot.value));
}

void prefetch_keys(KeyPrefetcher& prefetcher, std::span<const DecodedEffect> window) {
  for (const auto& [effect, key, is_continuation] : window) {
    if (key && !is_continuation) {
      prefetcher.add_key(*key, /*is_write=*/true, effect.staging_id);
    }
  }
  prefetcher.finish_keys();
}

}  // namespace

Status Keyspace::apply_effects(std::string_view effects) {
  SLOTKV_CHECK(state_.undo_log.count_sealed_batches() == 0 && open_effects_.empty());
  const auto apply_window = [this](std::span<DecodedEffect> window) -> Status {
    prefetch_keys(replay_prefetcher_, window);
    for (std::span remainder = window; !remainder.empty();) {
      if (const Effect& next = remainder.front().effect;
          next.kind == EffectKind::kPublishStagedSlot) {
        copiers_.prepare_publication(next);
      }
      const uint64_t old_allocated_bytes = get_allocated_bytes();
      const size_t count = apply_leading_effects(state_, remainder);
      free_garbage_above(old_allocated_bytes);
      if (count == 0) {
        return make_inapplicable_error(remainder.front().effect);
      }
      for (const auto& [effect, key, is_continuation] :
           remainder.first(copiers_.is_empty() ? 0 : count)) {
        copiers_.forward_effect(effect, key);
      }
      remainder = remainder.subspan(count);
    }
    return {};
  };
  copiers_.begin_batch(effects.size());
  state_.applied_replies = {};
  const uint64_t initial_allocated_bytes = get_allocated_bytes();
  state_.undo_log.set_recording(false);
  Status status = decode_in_windows(effects, get_hasher(), apply_window);
  state_.undo_log.set_recording(true);
  // A replica cannot make writes wait for compaction, and a loading node runs no background work.
  const size_t added_bytes = subtract_saturating(get_allocated_bytes(), initial_allocated_bytes);
  compact_excess_memory(std::min(effects.size() + added_bytes, kMaxCompactionStepCount));
  return status;
}

Status Keyspace::stage_effect(const SlotSet& slots, const Effect& effect,
                              const std::optional<SlotKey>& key) {
  if (effect.kind == EffectKind::kDeleteAllKeys) {
    for (const Slot slot : slots.list_slots()) {
      if (state_.tables.find_table({slot, effect.staging_id}) != nullptr) {
        execute_structural_effect(
            {.kind = EffectKind::kDropStagedSlot, .slot = slot, .staging_id = effect.staging_id});
      }
    }
    return {};
  }
  if (!key) {
    return make_error("effect of kind {} cannot be staged", static_cast<int>(effect.kind));
  }
  const Slot written_slot =
      effect.kind == EffectKind::kRenameKey ? compute_slot(effect.name) : key->get_slot();
  if (!slots.contains(written_slot) ||
      (written_slot != key->get_slot() && !slots.contains(key->get_slot()))) {
    return make_error("effect on key '{}' is outside the staged slots", sanitize_text(effect.key));
  }
  const uint64_t old_allocated_bytes = get_allocated_bytes();
  if (apply_key_effect(state_, effect, *key) == MutationOutcome::kInapplicable) {
    return make_inapplicable_error(effect);
  }
  free_garbage_above(old_allocated_bytes);
  encode_effect(effect, open_effects_);
  return {};
}

Status Keyspace::stage_effects(StagingId staging_id, const SlotSet& slots, std::string_view effects,
                               uint64_t max_staged_bytes) {
  SLOTKV_CHECK(staging_id);
  const auto stage_window = [&](std::span<DecodedEffect> window) -> Status {
    for (auto& [effect, key, is_continuation] : window) {
      if (std::exchange(effect.staging_id, staging_id)) {
        return make_error("an effect to be staged already has a staging_id");
      }
    }
    prefetch_keys(replay_prefetcher_, window);
    for (const auto& [effect, key, is_continuation] : window) {
      SLOTKV_RETURN_IF_ERROR(stage_effect(slots, effect, key));
      if (effect.kind != EffectKind::kWriteStringRange) [[likely]] {
        continue;
      }
      const MemoryUsage usage = get_memory_usage();
      if (usage.staged_bytes + usage.dropped_staged_bytes > max_staged_bytes) {
        return make_error("the slots grew beyond staging_limit_bytes={} during the copy",
                          max_staged_bytes)
            .with_code(ErrorCode::kUnavailable);
      }
    }
    return {};
  };
  const Savepoint savepoint = get_savepoint();
  Status status = decode_in_windows(effects, get_hasher(), stage_window);
  if (!status) {
    roll_back_to(savepoint);
  }
  return status;
}

}  // namespace slotkv
