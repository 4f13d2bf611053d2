#pragma once

#include <string_view>

#include "storage/effects/effect.h"

namespace slotkv {

// A published message. Does not own its bytes. Logs, queues and links hold it as an effect.
struct PublishedMessage {
  std::string_view channel;
  std::string_view payload;
  bool is_sharded = false;
};

inline Effect make_message_effect(const PublishedMessage& message) {
  return {.kind = message.is_sharded ? EffectKind::kShardMessage : EffectKind::kMessage,
          .name = message.channel,
          .value = message.payload};
}

inline bool is_message_effect(const Effect& effect) {
  return effect.kind == EffectKind::kMessage || effect.kind == EffectKind::kShardMessage;
}

// Requires is_message_effect.
inline PublishedMessage get_effect_message(const Effect& effect) {
  return {effect.name, effect.value, effect.kind == EffectKind::kShardMessage};
}

// Calls `visitor` with each of `effects` and its encoding. Stops at a malformed effect.
template <typename Visitor>
void visit_encoded_effects(std::string_view effects, const Visitor& visitor) {
  Effect effect;
  for (ByteReader reader(effects); !reader.is_at_end() && decode_effect(reader, effect);
       effects = reader.get_remaining()) {
    visitor(effect, effects.substr(0, effects.size() - reader.get_remaining().size()));
  }
}

// The same for the notifications among `effects`.
template <typename Visitor>
void visit_notifications(std::string_view effects, const Visitor& visitor) {
  visit_encoded_effects(effects, [&](const Effect& effect, std::string_view encoded) {
    if (effect.is_notification()) {
      visitor(effect, encoded);
    }
  });
}

}  // namespace slotkv
