#include "storage/effects/stream_registry.h"

#include "storage/effects/slot_stream.h"

namespace slotkv {

FormatVersion StreamRegistry::get_min_format_version() const {
  FormatVersion version = kLatestFormatVersion;
  for (const SlotStream* stream : streams_) {
    version = std::min(version, stream->format_version_);
  }
  return version;
}

void StreamRegistry::begin_batch(size_t effect_bytes) {
  for (SlotStream* stream : streams_) {
    stream->begin_batch(effect_bytes);
  }
}

void StreamRegistry::forward_effect(const Effect& effect, const std::optional<SlotKey>& key) {
  if (effect.is_notification()) {
    return;
  }
  for (SlotStream* stream : streams_) {
    stream->forward_effect(effect, key);
  }
}

void StreamRegistry::prepare_publication(const Effect& effect) {
  for (SlotStream* stream : streams_) {
    stream->prepare_publication(effect);
  }
}

void StreamRegistry::break_streams(std::string_view reason) {
  for (SlotStream* stream : streams_) {
    stream->mark_broken(std::string(reason));
  }
}

void StreamRegistry::forward_open_effects(std::string_view open_effects, const KeyHasher& hasher) {
  if (streams_.empty()) {
    return;
  }
  open_effects.remove_prefix(std::exchange(forwarded_open_bytes_, open_effects.size()));
  begin_batch(open_effects.size());
  visit_effects(open_effects,
                [&](const Effect& effect) { forward_effect(effect, effect.make_key(hasher)); });
}

void StreamRegistry::record_batch(const BatchSample& batch) {
  for (SlotStream* stream : streams_) {
    stream->pacer_.record_batch(batch);
  }
}

bool StreamRegistry::has_backlogged_stream() const {
  return std::ranges::any_of(streams_, [](const SlotStream* stream) {
    return stream->pacer_.is_backlogged() && !stream->is_broken();
  });
}

}  // namespace slotkv
