#include "pubsub/batch_dependencies.h"

#include "util/serialization.h"

namespace slotkv {
namespace {

bool read_dependency_effect(ByteReader& reader, Effect& effect) {
  return !reader.is_at_end() && decode_effect(reader, effect) &&
         effect.kind == EffectKind::kSetRecord;
}

}  // namespace

std::string encode_dependency_effect(const MessageDependencies& dependencies) {
  if (dependencies.empty()) {
    return {};
  }
  const std::string value = encode_value(dependencies);
  ByteBuffer output;
  encode_effect({.kind = EffectKind::kSetRecord, .name = kDependencyRecordName, .value = value},
                output);
  return std::string(output.get_view());
}

std::string_view get_dependency_effect(std::string_view effects) {
  ByteReader reader(effects);
  Effect effect;
  return read_dependency_effect(reader, effect)
             ? effects.substr(0, effects.size() - reader.get_remaining().size())
             : std::string_view();
}

MessageDependencies decode_dependency_effect(std::string_view effects) {
  ByteReader reader(effects);
  Effect effect;
  return read_dependency_effect(reader, effect) ? decode_dependencies(effect.value)
                                                : MessageDependencies();
}

}  // namespace slotkv
