#include "storage/effects/copier_registry.h"

#include "storage/effects/slot_copier.h"

namespace slotkv {

void CopierRegistry::begin_batch(size_t effect_bytes) {
  for (SlotCopier* copier : copiers_) {
    copier->begin_batch(effect_bytes);
  }
}

void CopierRegistry::forward_effect(const Effect& effect, const std::optional<SlotKey>& key) {
  if (effect.is_notification() || effect.kind == EffectKind::kReplies) {
    return;
  }
  for (SlotCopier* copier : copiers_) {
    copier->forward_effect(effect, key);
  }
}

void CopierRegistry::prepare_publication(const Effect& effect) {
  for (SlotCopier* copier : copiers_) {
    copier->prepare_publication(effect);
  }
}

void CopierRegistry::break_copiers(std::string_view reason) {
  for (SlotCopier* copier : copiers_) {
    copier->mark_broken(std::string(reason));
  }
}

void CopierRegistry::forward_open_effects(std::string_view open_effects, const KeyHasher& hasher) {
  if (copiers_.empty()) {
    return;
  }
  open_effects.remove_prefix(std::exchange(forwarded_open_bytes_, open_effects.size()));
  begin_batch(open_effects.size());
  visit_effects(open_effects,
                [&](const Effect& effect) { forward_effect(effect, effect.make_key(hasher)); });
}

void CopierRegistry::record_batch(const BatchSample& batch) {
  for (SlotCopier* copier : copiers_) {
    copier->pacer_.record_batch(batch);
  }
}

bool CopierRegistry::has_backlogged_copier() const {
  return std::ranges::any_of(copiers_, [](const SlotCopier* copier) {
    return copier->pacer_.is_backlogged() && !copier->is_broken();
  });
}

}  // namespace slotkv
